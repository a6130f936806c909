package swarm

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// When several releases compete for a few holders, the coordinator gives each holder its part of every lot of files, and a weight
// (package coordinator/share). A holder counts only the pieces of its parts as unsent, so no two holders send the same.
//
// The holder shares its port at the moment when it gives out a slot. Each lot has a clock, which runs by the bytes that the lot has
// been given, over its weight. The lot whose clock is earliest has the next slot. TCP shares a port by connections, though, and a
// lot with few askers cannot use many slots. So while the port is full, a lot gets the fewer slots the further it is ahead of
// another, and pieces that have left before get none.

const (
	// A lot is ahead once it has had leadPieces more than its share. It can make up for at most owedPieces.
	leadPieces = 2
	owedPieces = 32
	// takeOverAfter is how long the holder waits, once it has sent its part, before it turns to what is left of the others'.
	takeOverAfter = time.Second
)

// lot is the node's part of a wire.Lot.
type lot struct {
	wire.Lot
	clock float64
	// piece is the time on that clock of the last piece.
	piece float64
	// takers is how many neighbours want it.
	takers int
	// pending is when the part last had unsent pieces, and whole is set once the node has taken over the others' parts.
	pending time.Time
	whole   bool
}

// allotted is the part of a file that the node is to pass on.
type allotted struct {
	lot *lot // nil once the file is in none
	// pieces has a bit for each place of that part, at the place's first piece.
	pieces uint64
	// fingerprint is zero until it is needed.
	fingerprint wire.Fingerprint
}

// allotment is the holder's side of the lots.
type allotment struct {
	*neighbourhood
	up    *uplink
	slots *slots

	lots   []*lot
	until  time.Time
	byFile map[wire.Fingerprint]*lot
	// claims are the lots that neighbours can be sent unsent pieces of, as of the last call of rank. Last is the one that is furthest
	// behind, of those that a neighbour is taking or waiting for, and taken counts those neighbours.
	claims   map[*neighbour]*lot
	last     *lot
	taken    int
	headroom headroom
}

// Allot takes the node's parts of the lots.
func (s *Swarm) Allot(m *wire.Allot) {
	a := s.lots
	if len(a.lots) == 0 {
		a.headroom.restart(s.now)
	}
	before, start := a.lots, 0.0
	if a.last != nil {
		start = a.last.clock
	}
	a.lots, a.byFile, a.until = nil, map[wire.Fingerprint]*lot{}, s.now.Add(wire.AllotTerm)
	for _, given := range m.Lots {
		l := &lot{clock: start, pending: s.now}
		if i := slices.IndexFunc(before, func(l *lot) bool { return l.ID == given.ID }); i >= 0 {
			l = before[i]
		}
		l.whole = l.whole && l.From == given.From && l.To == given.To && len(given.Files) <= len(l.Files)
		if l.Weight > 0 && given.Weight > 0 && a.last != nil { // The lot stays as many bytes ahead as it is.
			scale := float64(l.Weight) / float64(given.Weight)
			l.clock, l.piece = start+(l.clock-start)*scale, l.piece*scale
		}
		l.Lot, a.lots = given, append(a.lots, l)
		for fingerprint := range given.Files.All() {
			a.byFile[fingerprint] = l
		}
	}
	a.update(s.order)
}

// review is called at each tick.
func (a *allotment) review(files []*file) {
	if a.up.latest >= 0 && !math.IsInf(a.up.latest, 0) { // Two ticks may have the same time.
		a.headroom.measure(a.now, a.up.latest, a.slots.allSlots())
	}
	if a.byFile != nil {
		a.update(files)
	}
}

// update brings the files and the claims into line with the lots.
func (a *allotment) update(files []*file) {
	if a.now.After(a.until) || len(a.lots) == 0 {
		a.lots, a.byFile, a.claims, a.last = nil, nil, nil, nil
	}
	for _, l := range a.lots {
		// The coordinator lists a lot for as long as it has scarce pieces. So another holder is slow, or an asker has lost some.
		if l.takers == 0 {
			l.pending = a.now
		} else if l.From < l.To && a.now.Sub(l.pending) > takeOverAfter {
			l.whole, l.pending = true, a.now
			for _, f := range files {
				if f.allotted.lot == l {
					f.allotted.pieces = 0
				}
			}
		}
	}
	for _, f := range files {
		if a.mark(f); f.allotted.lot != nil && f.hasUnsent() {
			f.allotted.lot.pending = a.now
		}
	}
	a.countTakers(files)
	a.rank()
	a.forgive()
}

// mark makes the unsent pieces of a file those of the node's part. Whatever it sent before the file was allotted may be gone since.
func (a *allotment) mark(f *file) {
	was := &f.allotted
	if f.held == nil || f.state != wire.Sealed {
		was.lot = nil
		return
	}
	if was.fingerprint == 0 && a.byFile != nil {
		was.fingerprint = wire.FingerprintOf(f.key)
	}
	l, pieces := a.byFile[was.fingerprint], ^uint64(0)
	switch {
	case l == nil && was.lot == nil:
		return
	case l == nil && a.byFile != nil: // It has no scarce pieces any more.
		pieces = 0
	case l != nil && !l.whole:
		pieces = l.pattern(f)
	}
	if was.lot == nil {
		was.pieces = 0
	}
	words := f.unsent.Words()
	for i, held := range f.held.Words() {
		words[i] = (words[i] | held&^was.pieces) & pieces
	}
	was.lot, was.pieces = l, pieces
}

// pattern returns the first 64 pieces of the node's part of a file.
func (l *lot) pattern(f *file) (pieces uint64) {
	for piece := range wire.Places {
		if place := wire.PlaceOf(f.key, piece); l.From <= place && place < l.To {
			pieces |= 1 << piece
		}
	}
	return pieces
}

func (l *lot) before(other *lot) bool {
	if l.Urgent != other.Urgent {
		return l.Urgent
	}
	return l.clock < other.clock
}

// rank works out the claims.
func (a *allotment) rank() {
	if len(a.lots) == 0 {
		return
	}
	a.claims, a.last, a.taken = map[*neighbour]*lot{}, nil, 0
	for _, n := range a.neighbours {
		f := n.unsentFile()
		if f == nil || n.remote {
			continue
		}
		l := f.allotted.lot
		a.claims[n] = l
		taking := n.inLine() || ((n.uploading || n.invited) && !a.up.stalled(n))
		if l == nil || !taking {
			continue
		}
		if a.taken++; a.last == nil || l.before(a.last) {
			a.last = l
		}
	}
}

func (a *allotment) countTakers(files []*file) {
	for _, l := range a.lots {
		l.takers = 0
	}
	for _, f := range files {
		if l := f.allotted.lot; l != nil {
			l.takers = max(l.takers, len(f.views))
		}
	}
}

// forgive keeps the clocks close, so that a lot that has been unable to take its share does not have the port to itself later.
func (a *allotment) forgive() {
	for _, l := range a.lots {
		for _, other := range a.lots {
			if other.Urgent == l.Urgent && l.piece > 0 {
				l.clock = max(l.clock, other.clock-other.piece-owedPieces*l.piece)
			}
		}
	}
}

// charge is called when a piece of a file has been promised.
func (a *allotment) charge(f *file) {
	if l := f.allotted.lot; l != nil && l.Weight > 0 {
		l.piece = float64(min(f.layout.PieceLength, f.key.Size)) / float64(l.Weight)
		l.clock += l.piece
	}
	a.rank()
}

// holdsUpload reports whether a neighbour must leave the port to a lot that is further behind.
func (a *allotment) holdsUpload(n *neighbour) bool {
	l, claims := a.claims[n]
	if a.last == nil || (claims && l == nil) {
		return false
	}
	free, ahead := a.headroom.slots, claims && l.Urgent == a.last.Urgent
	if !claims { // Others can supply it, so the lots must have next to no takers, and the port have been far from full.
		if a.taken >= witnesses {
			return true
		}
		free -= a.slots.allSlots() / 2
	} else if ahead {
		lead, piece := l.clock-a.last.clock, max(l.piece, a.last.piece)
		if lead <= leadPieces*piece {
			return false
		}
		free += max(a.slots.allSlots()*piece/lead, witnesses)
	}
	for _, other := range a.neighbours {
		if theirs := a.claims[other]; other != n && (ahead || theirs == nil || theirs.Urgent != a.last.Urgent) {
			free -= a.slots.slotsTaken(other)
		}
	}
	return free < 1
}

// excepts reports whether a request is served at once, since it would otherwise wait until all the lots had left. It is for a small
// file that is in no lot, or from a neighbour that cannot reach those who have been sent the pieces.
func (a *allotment) excepts(n *neighbour, f *file, m *wire.Request) bool {
	if len(a.lots) == 0 || a.slots.freeSlots() < -witnesses {
		return false
	}
	return (f.key.Size < smallTransfer && f.allotted.lot == nil) || (m.Starved && a.claims[n] == nil)
}

// misses reports whether a request would have the node repeat a piece, though the neighbour can be sent one for the first time, or
// was invited for that.
func (a *allotment) misses(n *neighbour, f *file, m *wire.Request, piece int, invited bool) bool {
	if len(a.lots) == 0 || f.unsent.Test(uint(piece)) || a.excepts(n, f, m) {
		return false
	}
	if invited { // A neighbour that does not know of lots must get something.
		return n.claimed && n.steered == f.key && !f.hasUnsent()
	}
	return a.claims[n] != nil
}

// due reports whether a request is for a lot that has the next slot, so that the neighbour need not stand in line.
func (a *allotment) due(n *neighbour, f *file) bool {
	l := f.allotted.lot
	if l == nil || a.claims[n] != l || (!n.uploading && !a.slots.hasUploadRoom()) {
		return false
	}
	return !slices.ContainsFunc(a.neighbours, func(other *neighbour) bool {
		theirs := a.claims[other]
		return other != n && theirs != nil && other.inLine() && (theirs == l || theirs.before(l))
	})
}

// needsMore reports whether a neighbour that wants two lots should be sent this one. The lot that fewer want has fewer other ways out.
func (l *lot) needsMore(other *lot) bool {
	const patience = owedPieces / 4
	if l.Urgent != other.Urgent || l.takers == other.takers || math.Abs(l.clock-other.clock) > patience*max(l.piece, other.piece) {
		return l.before(other)
	}
	return l.takers < other.takers
}

// compareLots orders two files by their lots. It returns zero unless both are in lots.
func compareLots(a, b *file, first func(x, y *lot) bool) int {
	if a == nil || b == nil || a.allotted.lot == nil || b.allotted.lot == nil {
		return 0
	}
	x, y := a.allotted.lot, b.allotted.lot
	return cmp.Compare(one(first(y, x)), one(first(x, y)))
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// nextAllotted returns an unsent piece that a neighbour lacks, from the given one on, or else the given one.
func (v *view) nextAllotted(asked int) int {
	pieces := v.file.unsent
	if v.file.hasUnsent() && v.neighbour.slow { // What it has been sent is still unsent.
		pieces = pieces.Difference(v.has)
		pieces.Clear(uint(v.neighbour.last.Index))
	}
	return nextAround(pieces, asked)
}

func nextAround(pieces *bitset.BitSet, from int) int {
	for _, start := range []int{from, 0} {
		if next, ok := pieces.NextSet(uint(start)); ok {
			return int(next)
		}
	}
	return from
}

package sim

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/source"
)

// bound is the most origin bytes that a site may take for a byte of a file.
const bound = 1.3

// A coordinator counts a silence from the last report before it to the first one
// after it, so the silence that it sees is longer than the fault by these margins.
const (
	silenceMargin = 3 * time.Second
	restartMargin = time.Second
)

// bill is what the origin has sent a site of one file, and what promise 3 does
// not hold against it. The excuses are those of docs/checker.md, but to the piece.
type bill struct {
	key           source.Key
	sent, excused int64
	// entered are the pieces that the site has ever had.
	entered *bitset.BitSet
	// lost are the pieces whose last live holder has gone. Each may be sent once more.
	lost     *bitset.BitSet
	unranged bool
}

func (s *place) bill(key source.Key) *bill {
	if s.bills[key] == nil {
		pieces := uint(key.Layout().Pieces())
		s.bills[key] = &bill{key: key, entered: bitset.New(pieces), lost: bitset.New(pieces)}
	}
	return s.bills[key]
}

// begin notes that the hub is about to send a piece.
func (b *bill) begin(piece int) {
	if b.lost.Test(uint(piece)) {
		b.lost.Clear(uint(piece))
		b.excused += b.key.Layout().Length(piece)
	}
}

// ignoredRange excuses a response that was dropped unread, and one copy for all such.
func (b *bill) ignoredRange(sent int64) {
	b.sent, b.excused = b.sent+sent, b.excused+sent
	if !b.unranged {
		b.unranged, b.excused = true, b.excused+b.key.Size
	}
}

// flippedBit excuses the search for the wrong piece, and its replacement.
func (b *bill) flippedBit() { b.excused += b.key.Size + b.key.Layout().Length(0) }

// interruptRepairs excuses a fresh search in each file that has a wrong piece, since
// the bound does not hold up a repair whose auditor or guide may be lost. A download
// without ranges may have to start again, too.
func (w *world) interruptRepairs() {
	for _, s := range w.sites {
		for key, b := range s.bills {
			if slices.ContainsFunc(s.machines, func(m *machine) bool { return m.disk.file(key).flawed() }) {
				b.flippedBit()
			}
			if b.unranged {
				b.excused += key.Size
			}
		}
	}
}

// forgetful reports whether a machine has come back knowing too little of its site
// to miss it, while part of the site cannot come looking. It cannot tell that from
// a first boot, so it may found a second site, which takes a copy of its own.
func (m *machine) forgetful() bool {
	hidden := len(m.world.network.cuts) > 0 || slices.ContainsFunc(m.site.machines, func(other *machine) bool {
		return other != m && (other.process == nil || !other.process.running()) && len(other.disk.files) > 0
	})
	eligible := len(m.disk.roster) > 0 || slices.Contains(m.site.seeds, m.addr)
	return hidden && eligible && len(m.disk.roster) < len(m.site.machines)
}

// charge bills a site for bytes from the hub, under a lease that began at a time.
func (s *place) charge(key source.Key, bytes int64, began time.Duration) {
	b := s.bill(key)
	b.sent += bytes
	for _, r := range s.rifts {
		if r.long && (r.healed == 0 || began < r.healed+silenceMargin) && r.excused[key] < key.Size {
			r.excused[key] += bytes
			b.excused += bytes
			return
		}
	}
}

// lose notes that some copies of pieces no longer count.
func (s *place) lose(key source.Key, pieces *bitset.BitSet) {
	lost := s.bill(key).lost
	for piece := range pieces.EachSet() {
		held := slices.ContainsFunc(s.machines, func(m *machine) bool {
			f := m.disk.file(key)
			return !m.life.dead && f != nil && f.held.Test(piece) && !f.contents[piece].rotten
		})
		if !held {
			lost.Set(piece)
		}
	}
}

// rift is a cut within a site. Once it has lasted long enough for one side to
// give the other up, each side may fetch a copy. So it may if the dead come back
// meanwhile, or a node restarts: one side has counted them out, and the other
// may count them in.
type rift struct {
	victims        []*machine
	long           bool
	opened, healed time.Duration
	excused        map[source.Key]int64
}

func (s *place) openRift(victims []*machine) *rift {
	r := &rift{victims: victims, opened: s.machines[0].world.now, excused: map[source.Key]int64{}}
	s.rifts = append(s.rifts, r)
	return r
}

// joinRifts notes that a machine starts. If the site was whole once and is cut now,
// the machine may join a side that the other does not expect it on.
func (s *place) joinRifts(m *machine) {
	for _, r := range s.rifts {
		r.long = r.long || (r.healed == 0 && r.opened > 0 && (m.refused || !m.booted))
	}
}

// life is whether a machine is alive in the sense of promise 3.
type life struct {
	cuts int // that it is on the far side of
	// heard is when it last ran, unpaused and with no cut; ran is when it last had a process.
	heard, ran time.Duration
	exited     bool // its last process ended on a running machine
	dead       bool
}

// reviewLives declares dead those who have been silent for long enough.
func (w *world) reviewLives(s *place) {
	for _, m := range s.machines {
		l, p := &m.life, m.process
		if p != nil || (m.off && !l.exited) {
			l.ran = w.now
		}
		if p != nil && p.running() && l.dead {
			s.revenant = w.now
		}
		if p != nil && p.running() && l.cuts == 0 {
			l.heard, l.dead = w.now, false
		}
		if !l.dead && (w.now-l.heard > w.DeadAfter-silenceMargin || w.now-l.ran > w.RestartGrace-restartMargin) {
			m.die()
		}
	}
	for _, r := range s.rifts {
		r.long = r.long || (r.healed == 0 && slices.ContainsFunc(r.victims, func(m *machine) bool {
			return w.now-m.life.heard > w.DeadAfter-silenceMargin
		})) || (r.healed == 0 && s.revenant > 0 && w.now-s.revenant < silenceMargin)
	}
}

func (m *machine) die() {
	m.life.dead = true
	for _, f := range m.disk.files {
		m.site.lose(f.key, f.held)
	}
	if m.process != nil {
		for _, f := range m.process.fetches {
			m.site.lose(f.Key, bitset.New(f.file.held.Len()).FlipRange(uint(f.First), uint(f.First+f.Count)))
		}
	}
}

func (w *world) checkBound() {
	for _, s := range w.sites {
		for _, r := range w.releases {
			for _, e := range r.listing.Files {
				b, size := s.bill(e.Key), float64(e.Key.Size)
				w.result.OriginBytes += b.sent
				w.result.WorstRatio = max(w.result.WorstRatio, float64(b.sent)/size)
				if float64(b.sent-b.excused) > bound*size {
					w.fail("origin bound: site %s took %.2f times %s (%d pieces), of which %.2f is excused",
						s.name, float64(b.sent)/size, e.Path, e.Key.Layout().Pieces(), float64(b.excused)/size)
				}
			}
		}
	}
}

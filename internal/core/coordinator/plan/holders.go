package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A holder has every piece on offer from the start, so no backlog shows that it is slow, or busy with other work. Its pace does:
// the rate at which the top of its trees gains pieces. A holder that falls short of what another has done is passed over.

const (
	// A holder may fall short of its rivals by a share of paceTolerance, and by slackPieces or slackTime on top.
	paceTolerance = 0.08
	slackPieces   = 3
	slackTime     = 150 * time.Millisecond
	// Where it has no rival, it must keep peakShare of its own best pace, and portShare of what a member's port has taken.
	peakShare = 0.7
	portShare = 0.5
	// A sample shows a pace from leastSample on. It ends once it has both sampleTime and samplePieces.
	leastSample  = 400 * time.Millisecond
	sampleTime   = 2 * time.Second
	samplePieces = 32
	// maxNewTops is how often the top is suspected. Each new one takes again what it was behind by.
	maxNewTops = 2
	// A holder without a rival gives another a trial after trialPieces, if trialShare times as many are left.
	trialPieces = 8
	trialShare  = 4
)

// holder is a machine that has all of a broadcast's files.
type holder struct {
	place
	// top is the member that it supplies, or nil.
	top *place
	// pace is in bytes a second, and zero until measured.
	pace   float64
	sample sample
	// slow is set once it has fallen short, rests while another has a trial, and silent is since when it has owed an answer.
	slow, rests bool
	silent      time.Time
}

// sample is of what a holder's top gains. It begins with the first report that shows any gain.
type sample struct {
	began time.Time
	bytes int64
	// renewed is set from the second sample on, and left is how many bytes the top lacks.
	renewed bool
	left    int64
	// opened is when the member became the top, and all is what it has gained since.
	opened time.Time
	all    int64
	// held is what the top had of each file at the last review, mark what it had at marked, and due what it had at the mark before.
	held, mark, due map[*availability.File]int64
	marked          time.Time
}

// holderPolicy is what the planner needs to know of the holders' other work.
type holderPolicy struct {
	load   func(*availability.Member) int
	mayUse func(*availability.Member) bool
}

func (h *holder) fit() bool { return !h.slow && h.silent.IsZero() }

// supply makes a member, or nobody, the holder's top.
func (h *holder) supply(now time.Time, top *place, files []*availability.File) {
	if h.top == top {
		return
	}
	if h.top, h.sample = top, (sample{opened: now}); top != nil {
		h.sample.count(top, files)
	}
}

// meanPace returns the holder's pace, or while that is unknown a low estimate of it.
func (h *holder) meanPace() float64 {
	if h.pace > 0 || h.top == nil {
		return h.pace
	}
	return float64(h.sample.all) / max(h.top.Reported.Sub(h.sample.opened), slackTime).Seconds()
}

// piecesIn returns how many pieces the holder sends in some time.
func (b *broadcast) piecesIn(h *holder, d time.Duration) float64 {
	return h.meanPace() * d.Seconds() / float64(b.files[0].Layout.PieceLength)
}

// listHolders brings the holders up to date, and puts the best first.
func (b *broadcast) listHolders(policy holderPolicy) {
	var holders []*holder
	for _, sealedCopy := range b.files[0].Tally().Sealed {
		m := sealedCopy.Member
		lacks := func(f *availability.File) bool { return !sealed(m, f) }
		if b.places[m] != nil || slices.ContainsFunc(b.files, lacks) || !policy.mayUse(m) {
			continue
		}
		h := &holder{place: place{Member: m}}
		if i := slices.IndexFunc(b.holders, func(h *holder) bool { return h.Member == m }); i >= 0 {
			h = b.holders[i]
		}
		if m.Reported.After(h.silent) {
			h.silent = time.Time{}
		}
		holders = append(holders, h)
	}
	slices.SortFunc(holders, func(x, y *holder) int {
		return cmp.Or(
			falseFirst(!x.silent.IsZero(), !y.silent.IsZero()), falseFirst(x.slow, y.slow), cmp.Compare(policy.load(x.Member), policy.load(y.Member)),
			falseFirst(x.rests, y.rests), falseFirst(x.top == nil, y.top == nil), falseFirst(x.Uplink.Slow, y.Uplink.Slow), x.Addr.Compare(y.Addr),
		)
	})
	b.holders = holders
}

func falseFirst(x, y bool) int {
	switch {
	case x == y:
		return 0
	case y:
		return -1
	default:
		return 1
	}
}

// chooseHolders gives each rack the best of its own holders that are fit, and chooses the source for the racks that have none.
func (b *broadcast) chooseHolders(policy holderPolicy) {
	if b.listHolders(policy); len(b.holders) == 0 || len(b.racks) == 0 {
		b.end("no machine that is free to send them has all the files", wire.Addr{})
		return
	}
	if best := b.holders[0]; best.slow && b.pardons > 0 && portShare*b.port > best.pace && !slices.ContainsFunc(b.racks, (*rack).dependent) {
		// No link between racks needs the plan, and the trees may be crossing links that nobody has named.
		b.end("ports were mostly idle, whichever machine was at the top", wire.Addr{})
		return
	}
	if b.holders[0].slow {
		b.pardon()
		b.listHolders(policy)
	}
	for _, r := range slices.Clone(b.racks) {
		var own *holder
		if i := slices.IndexFunc(b.holders, func(h *holder) bool { return h.Rack == r.name }); i >= 0 && (i == 0 || b.holders[i].fit()) {
			own = b.holders[i]
		}
		if own == nil && r.holder != nil { // At the end of the list it moves the fewest other racks.
			b.racks = append(slices.DeleteFunc(b.racks, func(other *rack) bool { return other == r }), r)
		}
		b.changed, r.holder = b.changed || own != r.holder, own
	}
	// A holder without a rack to supply is a hop nearer to the others, and its pace shows what the rest should do.
	suits := func(h *holder) bool {
		best := b.holders[0]
		return h == best || (h.fit() && h.rests == best.rests && policy.load(h.Member) == policy.load(best.Member))
	}
	if slices.Contains(b.holders, b.source) && suits(b.source) && slices.ContainsFunc(b.racks, (*rack).dependent) && b.source.top != nil {
		return
	}
	source := b.holders[max(0, slices.IndexFunc(b.holders, func(h *holder) bool { return suits(h) && b.rackOf(h) == nil }))]
	b.changed, b.source = b.changed || source != b.source, source
}

// rackOf returns the rack that a holder supplies from inside, or nil.
func (b *broadcast) rackOf(h *holder) *rack {
	if i := slices.IndexFunc(b.racks, func(r *rack) bool { return r.holder == h }); i >= 0 {
		return b.racks[i]
	}
	return nil
}

// pardon is called when every holder has fallen short. The fastest are used again, with other machines at the top. If the last
// top was at fault, it now lags where it is.
func (b *broadcast) pardon() {
	best := 0.0
	for _, h := range b.holders {
		if h.silent.IsZero() {
			best = max(best, h.pace)
		}
	}
	for _, h := range b.holders {
		h.slow = h.pace < (1-paceTolerance)*best
		if h.top != nil && b.pardons < maxNewTops {
			b.replaceTop(h.top)
		}
	}
	b.peak, b.port = 0, 0
	b.pardons++
}

// replaceTop has a member change places with the last of its rack, or its rack with the last rack.
func (b *broadcast) replaceTop(top *place) {
	r := top.rack
	if i, last := slices.Index(r.places, top), len(r.places)-1; i >= 0 && i < last {
		r.places[i], r.places[last] = r.places[last], top
	} else if i, last := slices.Index(b.racks, r), len(b.racks)-1; i >= 0 {
		b.racks[i], b.racks[last] = b.racks[last], r
	}
	b.changed = true
}

// reviewPaces measures the holders that are in use, and finds those that fall short. Their samples end together, so that a pause of
// the release shows in all alike.
func (b *broadcast) reviewPaces() {
	piece := float64(b.files[0].Layout.PieceLength)
	inUse := slices.DeleteFunc(slices.Clone(b.holders), func(h *holder) bool { return h.top == nil })
	for _, h := range inUse {
		h.sample.count(h.top, b.files)
	}
	renew := false
	for _, h := range inUse {
		took, gained := h.sampled(), float64(h.sample.bytes)
		if h.sample.left == 0 {
			h.pace = h.meanPace()
		}
		if h.sample.left == 0 || took < leastSample {
			continue
		}
		expected := b.expectedOf(h, piece)
		h.slow = expected*took.Seconds()-gained > max(slackPieces*piece, expected*slackTime.Seconds())
		if h.slow || !h.sample.renewed || took >= sampleTime/2 {
			h.pace = h.sampledPace(piece)
		}
		b.peak = max(b.peak, h.pace)
		rivalled := slices.ContainsFunc(b.holders, func(other *holder) bool { return other != h && (other.pace > 0 || other.top != nil) })
		h.rests = h.rests || (!rivalled && gained >= trialPieces*piece && float64(h.sample.left) > trialShare*gained)
		renew = renew || (took >= sampleTime && gained >= samplePieces*piece)
	}
	for _, h := range inUse {
		if renew && h.sampled() >= leastSample {
			h.sample.began, h.sample.bytes, h.sample.renewed = h.top.Reported, 0, true
		}
	}
}

// sampled returns how long the sample of a holder that is in use has lasted.
func (h *holder) sampled() time.Duration {
	if h.sample.began.IsZero() {
		return 0
	}
	return h.top.Reported.Sub(h.sample.began)
}

// sampledPace returns a lower bound of the pace in that sample, which may have begun just before the end of a piece.
func (h *holder) sampledPace(piece float64) float64 {
	return max(float64(h.sample.bytes)-piece, 1) / max(h.sampled(), leastSample).Seconds()
}

// count adds what a member has gained since the last call.
func (s *sample) count(top *place, files []*availability.File) {
	held, gained := make(map[*availability.File]int64, len(files)), int64(0)
	s.left = 0
	for _, f := range files {
		held[f] = top.bytesOf(f)
		if s.left += f.Key.Size - held[f]; s.held != nil {
			gained += max(held[f]-s.held[f], 0)
		}
	}
	if s.held, s.all = held, s.all+gained; !s.began.IsZero() {
		s.bytes += gained
	} else if gained > 0 {
		s.began = top.Reported
	}
}

// expectedOf returns the pace that a holder must keep. Rivals that are at work say most about that.
func (b *broadcast) expectedOf(h *holder, piece float64) float64 {
	var now, earlier float64
	for _, rival := range b.holders {
		switch {
		case rival == h, !rival.silent.IsZero():
		case rival.top != nil && rival.sample.left > 0 && !rival.sample.began.IsZero():
			now = max(now, rival.sampledPace(piece))
		default:
			earlier = max(earlier, rival.pace)
		}
	}
	if now > 0 {
		return (1 - paceTolerance) * now
	}
	return max((1-paceTolerance)*earlier, peakShare*b.peak, portShare*b.port)
}

package swarm

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// There is one rule for sharing a port, in either direction. The release with the least left goes first, and the others
// have what it cannot use. An uplink supplies other machines, each of which waits for its own release, so there a release must have
// much less left, or it gets an equal share. The uplink of a scarce holder follows lots.go instead. Package coordinator/share
// applies the rule to the links that no single node sees.
//
// TCP shares a link equally between connections, so a release goes first by there being fewer transfers of the others.

// linkShare is one direction of the node's port.
type linkShare struct {
	// first is the release that goes first, as a Request names it. It counts only while contested is set.
	first     uint32
	contested bool
	// others is how many transfers the other releases may have at once.
	others int
	// peak is the highest rate since lifted, when the limit was last lifted. That happens now and then, or a low peak could
	// confirm itself. A rate from before the contest may be out of date.
	peak   float64
	lifted time.Time
}

// adjust is called at each tick. It halves the other releases' transfers while the link is full, down to least, and adds one while it is not.
func (l *linkShare) adjust(now time.Time, first uint32, contested bool, least, most int, rate float64) {
	const full = 0.85
	l.peak += max(rate-l.peak, 0) / 2 // One tick may count a burst.
	switch {
	case !l.contested || now.Sub(l.lifted) > restTime:
		l.others, l.peak, l.lifted = most, rate, now
	case rate < full*l.peak:
		l.others = min(l.others+1, most)
	default:
		l.others /= 2
	}
	l.others = max(l.others, least)
	l.first, l.contested = first, contested
}

func (l *linkShare) limits(release uint32) bool { return l.contested && release != l.first }

// sharing applies the rule to the node's port.
type sharing struct {
	*neighbourhood
	up    *uplink
	down  *downlink
	slots *slots
	lots  *allotment

	out, in linkShare
	// firstLeft is what the downlink's first release has left.
	firstLeft int64
	// pauses has until when each paused release is not to be sent.
	pauses map[uint32]time.Time
	// received is how many bytes had come by the tick at counted.
	received int64
	counted  time.Time
}

// Pause stops the node's trade in a release for a while, or lets it go on.
func (s *Swarm) Pause(m *wire.Pause) {
	g := s.sharing
	if maps.DeleteFunc(g.pauses, func(_ uint32, until time.Time) bool { return s.now.After(until) }); g.pauses == nil {
		g.pauses = map[uint32]time.Time{}
	}
	g.pauses[uint32(m.Release)] = s.now.Add(m.For)
	r := s.releases[m.Release]
	if r == nil {
		return
	}
	r.pausedUntil = s.now.Add(m.For)
	if r.route != nil && m.For > 0 && !m.All {
		s.Tell(&wire.PlanFailing{Release: r.number, Trouble: wire.LeftPlan})
		s.leavePlan(r)
	}
}

// outranks reports whether one neighbour's release goes before another's on the uplink, and does not merely share it.
func (g *sharing) outranks(a, b *neighbour) bool { return wire.MuchShorter(a.left(), b.left()) }

// left returns about how many bytes the neighbour lacks of the release that it last asked for.
func (n *neighbour) left() (bytes int64) {
	for _, v := range n.views {
		if f := v.file; v.wants && (f.askedFor == 0 || f.askedFor == n.release) {
			bytes += int64(v.has.Len()-v.has.Count()) * f.layout.PieceLength
		}
	}
	return bytes
}

// reviewUplink finds the first of the releases that neighbours are taking. One that they can also get elsewhere does not count,
// unless this node is downloading it too. Of releases that have about as much left, the one with the fewest takers is first,
// and each of the others may have as many uploads.
func (g *sharing) reviewUplink() {
	takers, samples := map[uint32]int{}, []*neighbour{} // one of each release
	for _, n := range g.neighbours {
		if !n.remote && (n.uploading || n.invited || !n.queued.IsZero()) {
			if takers[n.release]++; takers[n.release] == 1 {
				samples = append(samples, n)
			}
		}
	}
	var first *neighbour
	for _, n := range samples {
		if len(samples) == 1 || g.lots.last != nil || n.slow || (n.uploading && g.up.stalled(n)) {
			continue
		}
		if v := n.view(n.asked); (v == nil || !v.file.wants()) && n.unsentFile() == nil {
			continue
		}
		if first == nil || g.outranks(n, first) || (!g.outranks(first, n) && takers[n.release] < takers[first.release]) {
			first = n
		}
	}
	if first == nil {
		g.out.contested = false
		return
	}
	least := 0
	for _, n := range samples {
		if n != first && !g.outranks(first, n) {
			least += takers[first.release]
		}
	}
	g.out.adjust(g.now, first.release, true, least, int(g.slots.allSlots()), g.up.latest)
}

// holdsUpload reports whether a neighbour must leave the uplink to the first release. None waits much over a second for that.
func (g *sharing) holdsUpload(n *neighbour) bool {
	if g.lots.holdsUpload(n) || (g.now.Before(g.pauses[n.release]) && g.lots.claims[n] == nil) {
		return true
	}
	if !g.out.limits(n.release) {
		return false
	}
	uploads := 0
	for _, other := range g.neighbours {
		if other != n && other.release != g.out.first && g.slots.slotsTaken(other) > 0 {
			uploads++
		}
	}
	overdue := !n.queued.IsZero() && g.now.Sub(n.queued) > stuckAfter
	return uploads >= g.out.others && (uploads > 0 || !overdue)
}

// reviewDownlink finds the release with the least left, of those that are behind their neighbours.
func (g *sharing) reviewDownlink(files []*file, releases int) {
	rate := float64(g.down.received-g.received) / g.now.Sub(g.counted).Seconds()
	g.received, g.counted = g.down.received, g.now
	var first *release
	for _, f := range files {
		if releases > 1 && f.wants() && (first == nil || f.release.left < first.left) && g.behind(f) {
			first = f.release
		}
	}
	g.in.adjust(g.now, first.tag(), first != nil, 0, len(g.neighbours), rate)
	if first != nil {
		g.firstLeft = first.left
	}
}

// behind reports whether a sound neighbour has many pieces of a file that the node lacks.
func (g *sharing) behind(f *file) bool {
	return !g.paused(f) && slices.ContainsFunc(f.views, func(v *view) bool {
		return g.supplies(v) && v.has.DifferenceCardinality(f.held) >= wellAhead
	})
}

// paused reports whether the coordinator has paused a wanted file's release.
func (g *sharing) paused(f *file) bool { return g.now.Before(f.release.pausedUntil) }

// hasSooner reports whether a neighbour that has put the node in line may have pieces of a release that goes first. It must be told, since
// it ranks the node by its last request.
func (g *sharing) hasSooner(n *neighbour) bool {
	return n.waitsFor != nil && slices.ContainsFunc(n.views, func(v *view) bool {
		f := v.file
		return !v.exhausted && f.wants() && f.release.left < n.waitsFor.left && !g.holdsRequest(f)
	})
}

// holdsRequest reports whether a wanted file must leave the downlink to a shorter release. It keeps one supplier unless it is paused.
func (g *sharing) holdsRequest(f *file) bool {
	if !g.in.limits(f.release.tag()) || f.release.left <= g.firstLeft {
		return g.paused(f)
	}
	suppliers := 0
	for _, n := range g.neighbours {
		if n.supplying() && !g.stuck(n) && n.requests[len(n.requests)-1].file.release.tag() != g.in.first {
			suppliers++
		}
	}
	return g.paused(f) || suppliers >= max(g.in.others, 1)
}

package lease

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
)

// If every member that asks for a file has a slow uplink, each piece that one of them fetches reaches the others only
// slowly, and the same goes for everyone who asks later. So helpers fetch instead. They send each piece to every asker,
// and keep it for later askers for as long as they have room.

const (
	// directAskers is how many weak askers are introduced to each helper. They cannot get its pieces from each other.
	directAskers = 64
	// takeTime is how long weak askers have, at least, to take a piece that one of them has, before a cache that is
	// short of room drops it. It keeps one asker that has fallen behind from stopping the rest.
	takeTime = 5 * time.Second
)

// weakAskers is what a team knows of the uplinks of those that it fetches for.
type weakAskers struct {
	// since is when the askers were first found to be slow, or zero.
	since time.Time
	// settled are the pieces that some asker has had on disk for takeTime. Latest are those on disk as of sampled.
	settled, latest *bitset.BitSet
	sampled         time.Time
}

// relieveWeakAskers makes helpers the fetchers of a file if some of its askers have slow uplinks, and none is proven.
// Until some are ready, or if they turn out no better, the askers go on.
func (p *plan) relieveWeakAskers(n *need) {
	isSlow := func(h *availability.Holding) bool { return slow(h.Member) }
	mayBeFast := func(h *availability.Holding) bool { return !isSlow(h) }
	begun := p.helpers.teams[n.Key] != nil && !p.helpers.teams[n.Key].weak.since.IsZero()
	if !(begun || slices.ContainsFunc(n.tally.Wanters, isSlow)) || slices.ContainsFunc(n.tally.Wanters, proven) ||
		slices.ContainsFunc(n.tally.Sealed, mayBeFast) {
		return
	}
	team := p.helpers.team(p.now, n.Key)
	if !begun {
		team.weak.since = p.now
	}
	s := p.locate(n, team)
	if s == nil || p.now.Before(p.helpers.pausedUntil) {
		return
	}
	trials := p.trialsLeft()
	helpers := p.recruit(n.Key, team, min(uplink.MinSlots, n.Layout.Pieces()), func(m *availability.Member) bool {
		return !slow(m) && (m.Uplink.Proven || trials || m.Holding(n.Key) != nil) && p.sharesHub(m, team)
	})
	if len(helpers) > 0 {
		n.fetchers = helpers
		n.source = s
		n.relieved = team.weak.since
	}
}

// trialsLeft reports whether it is still worth trying members whose uplinks are unknown. If many idle ones have proved
// no better than the askers, the whole site is like that.
func (p *plan) trialsLeft() bool {
	failed := 0
	for _, m := range p.volunteers() {
		failed += flag(p.helpers.tried[m] && slow(m))
	}
	return failed < 2*uplink.MinSlots
}

// spreadable returns the pieces that are on the disk of a usable member who can be expected to pass them on. Where some
// askers are slow, that takes a proven uplink.
func (w *weakAskers) spreadable(f *availability.File) *bitset.BitSet {
	return storedBy(f, func(m *availability.Member) bool { return m.Uplink.Proven || w.since.IsZero() })
}

// taken returns the pieces that every asker has, or has had time to get.
func (w *weakAskers) taken(now time.Time, f *availability.File) *bitset.BitSet {
	onDisk := stored(f)
	if now.Sub(w.sampled) > takeTime {
		w.settled = w.latest
		w.latest = onDisk
		w.sampled = now
	}
	pieces := f.All().Difference(lackedByAskers(f))
	if w.settled != nil {
		pieces.InPlaceUnion(w.settled)
	}
	return pieces.Intersection(onDisk)
}

// lackedByAskers returns the pieces that some usable asker has yet to get.
func lackedByAskers(f *availability.File) *bitset.BitSet {
	everywhere := f.All().Clone()
	for _, h := range f.Tally().Wanters {
		everywhere.InPlaceIntersection(h.Held())
		if everywhere.None() {
			break
		}
	}
	return f.All().Difference(everywhere)
}

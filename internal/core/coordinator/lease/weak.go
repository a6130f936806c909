package lease

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/wire"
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
	// reliefWait is how long weak askers get no leases while helpers are being found. The askers that have yet to be
	// found slow would get them all, and those pieces could be more than the slack can replace.
	reliefWait = replyWait
)

// weakAskers is what a team knows of the uplinks of those that it fetches for.
type weakAskers struct {
	// since is when the askers were first found to be slow, or zero.
	since time.Time
	// settled are the pieces that some asker has had on disk for takeTime. Latest are those on disk as of sampled.
	settled, latest *bitset.BitSet
	sampled         time.Time
	// metAskers have been introduced to metHelpers.
	metAskers, metHelpers []*availability.Holding
}

// relieveWeakAskers makes helpers the fetchers of a file if some of its askers have slow uplinks, and none is proven.
// Until some are ready, or if they turn out no better, the askers go on.
func (p *plan) relieveWeakAskers(n *need) {
	mayBeFast := func(h *availability.Holding) bool { return !slow(h.Member) }
	begun := p.helpers.teams[n.Key] != nil && !p.helpers.teams[n.Key].weak.since.IsZero()
	// Weak askers are the last to reach a new coordinator, but their helpers show that they exist.
	inherited := p.Awaiting && !p.borrowed(n.Key) && len(helpersOf(n.File)) > 0
	if !(begun || inherited || n.tally.Askers.Slow > 0) || n.tally.Askers.Proven > 0 || slices.ContainsFunc(n.tally.Sealed, mayBeFast) {
		return
	}
	team := p.helpers.team(p.now, n.Key)
	if !begun {
		team.weak.since = p.now
	}
	s := p.locate(n, team)
	if p.now.Before(p.helpers.pausedUntil) {
		return
	}
	early := p.now.Sub(team.weak.since) < reliefWait
	if s == nil {
		if early && team.source == nil {
			n.fetchers = nil
		}
		return
	}
	trials := p.trialsLeft()
	helpers := p.recruit(n, team, min(uplink.MinSlots, n.Layout.Pieces()), func(m *availability.Member) bool {
		return !slow(m) && (m.Uplink.Proven || trials || m.Holding(n.Key) != nil) && p.sharesHub(m, team)
	})
	if len(helpers) > 0 || (early && len(team.invited) > 0) {
		n.fetchers = helpers
		n.source = s
		n.relieved = team.weak.since
	}
	p.introduceWeakAskers(n, &team.weak, helpers)
}

// introduceWeakAskers sees to it that each asker has met each helper, whichever of the two came to this coordinator first.
// One that had not would have to get that helper's pieces from the other askers.
func (p *plan) introduceWeakAskers(n *need, w *weakAskers, helpers []*availability.Holding) {
	askers := n.tally.Wanters[:min(len(n.tally.Wanters), directAskers)]
	for _, asker := range askers {
		known := slices.Contains(w.metAskers, asker)
		for _, helper := range helpers {
			if !known || !slices.Contains(w.metHelpers, helper) {
				p.cfg.Send(asker.Member.Addr, &wire.Introduce{Key: n.Key, Peers: []wire.Addr{helper.Member.Addr}, Rescue: true})
			}
		}
	}
	w.metHelpers, w.metAskers = helpers, slices.Clone(askers)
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
	pieces := f.All().Difference(f.Lacked())
	if w.settled != nil {
		pieces.InPlaceUnion(w.settled)
	}
	return pieces.Intersection(onDisk)
}

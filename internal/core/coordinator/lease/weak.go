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
	// since is when the askers were first found to be weak, and least the slowest uplink that is not. Both are zero
	// until then.
	since time.Time
	least int64
	// members were too slow when they were last measured. An idle member's own estimate is soon forgotten.
	members map[*availability.Member]bool
	// settled are the pieces that some asker has had on disk for takeTime. Latest are those on disk as of sampled.
	settled, latest *bitset.BitSet
	sampled         time.Time
}

// bestUplink returns the fastest known uplink of the members that want a file or have sealed it, or zero.
func bestUplink(n *need) (best int64) {
	for _, h := range slices.Concat(n.tally.Wanters, n.tally.Sealed) {
		best = max(best, h.Member.Uplink)
	}
	return best
}

// relieveWeakAskers makes helpers the fetchers of a file if its askers all upload badly. Until some are ready, or if
// they turn out no better, the askers go on.
//
// Helpers are tried only while the best uplink is weakFactor times slower than the origin. Above that, the limit is
// usually the askers' own downlinks. But estimates waver, so those that have proved twice as fast as any asker are
// kept until an asker keeps up with the origin.
func (p *plan) relieveWeakAskers(n *need) {
	best := bestUplink(n)
	origin := p.origin.Throughput()
	weak := weakFactor*best < origin
	begun := p.helpers.teams[n.Key] != nil && p.helpers.teams[n.Key].weak.least > 0
	if best == 0 || best >= origin || (!weak && !begun) || slices.ContainsFunc(n.tally.Sealed, unmeasured) {
		return
	}
	team := p.helpers.team(p.now, n.Key)
	if !begun {
		team.weak.since = p.now
	}
	team.weak.least = 2 * best
	team.weak.note(n.File)
	s := p.locate(n, team)
	if s == nil || p.now.Before(p.helpers.pausedUntil) {
		return
	}
	judge := uploaders{least: team.weak.least, shared: true}
	trials := weak && p.trialsLeft(judge)
	helpers := p.recruit(n.Key, team, min(uplink.MinSlots, n.Layout.Pieces()), func(m *availability.Member) bool {
		promising := judge.proven(m) || (m.Uplink == 0 && (trials || m.Holding(n.Key) != nil))
		return promising && p.sharesHub(m, team)
	})
	if len(helpers) == 0 {
		return
	}
	judge.anyProven = slices.ContainsFunc(helpers, func(h *availability.Holding) bool { return judge.proven(h.Member) })
	n.uploaders = judge
	n.fetchers = helpers
	n.source = s
	n.relieved = team.weak.since
}

func unmeasured(h *availability.Holding) bool { return h.Member.Uplink == 0 }

// trialsLeft reports whether it is still worth trying members whose uplinks are unknown. If many idle ones have proved
// no better than the askers, the whole site is like that.
func (p *plan) trialsLeft(judge uploaders) bool {
	failed := 0
	for _, m := range p.volunteers() {
		failed += flag(p.helpers.tried[m] && judge.weak(m))
	}
	return failed < 2*uplink.MinSlots
}

// note brings the record of slow uplinks up to date.
func (w *weakAskers) note(f *availability.File) {
	for _, h := range f.Holdings {
		switch rate := h.Member.Uplink; {
		case rate == 0:
		case rate < w.least:
			w.members[h.Member] = true
		default:
			delete(w.members, h.Member)
		}
	}
}

// spreadable returns the pieces that are on the disk of a usable member whose uplink is not known to be slow.
func (w *weakAskers) spreadable(f *availability.File) *bitset.BitSet {
	return storedBy(f, func(m *availability.Member) bool { return !w.members[m] })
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

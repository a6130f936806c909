package lease

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// unreplicated finds the pieces of a file that are in the site but are not spreading, because their holders are slow to
// upload. The site may spend slack to fetch a second copy of those.
type unreplicated struct {
	// lone are the runs that may have no second copy, and confined those that may not have left their fetcher's rack.
	lone, confined []loneRun
	// lingering are the pieces that have had only lagging or weak holders since the given time.
	lingering *bitset.BitSet
	since     time.Time
}

// near is how many pieces a member may lack, and still count as keeping up.
const near = 64

// loneRun is a fetched run that may have no second copy yet.
type loneRun struct {
	first, count int
	by           *availability.Member
	since        time.Time
}

// awaited reports whether a member that matches has nearly all the pieces before the run. Members download a file mostly in
// order, so until then it is not the fetcher's fault that nobody has taken the run.
func (r loneRun) awaited(f *availability.File, by func(*availability.Holding) bool) bool {
	earlier := f.Run(0, r.first)
	earlier.InPlaceIntersection(f.Tally().Once)
	return slices.ContainsFunc(f.Tally().Wanters, func(h *availability.Holding) bool {
		return by(h) && earlier.DifferenceCardinality(h.Held()) < near
	})
}

// follow starts to watch the run of a lease that has just ended.
func (h *unreplicated) follow(now time.Time, l *lease) {
	run := loneRun{first: l.First, count: l.Count, by: l.to, since: now}
	if h.lone = append(h.lone, run); l.to.Rack != "" {
		h.confined = append(h.confined, run)
	}
}

// review returns a new set of the pieces that are not spreading, and deprioritises the members that fetched them.
// The members report once in each interval, so in a large site the second copy of a file that few want is heard of late.
func (h *unreplicated) review(now time.Time, f *availability.File, fs *fetchers, interval time.Duration) *bitset.BitSet {
	const enough = 8 // askers, of which one reports soon
	unreplicatedPieces := f.None()
	tally := f.Tally()
	least := max(time.Second, 2*interval*enough/time.Duration(max(enough, len(tally.Wanters))))
	patience := max(least, 4*fs.spread)
	h.lone = slices.DeleteFunc(h.lone, func(r loneRun) bool {
		own := r.by.Holding(f.Key)
		other := func(h *availability.Holding) bool { return h != own }
		if own == nil || !slices.ContainsFunc(tally.Wanters, other) {
			return true
		}
		lone := f.Run(r.first, r.count)
		age := now.Sub(r.since)
		lone.InPlaceIntersection(own.Held())
		lone.InPlaceDifference(tally.Twice)
		if lone.None() {
			fs.spread += (min(age, patience) - fs.spread) / 16
			return true
		}
		if age > patience && r.by.Present() {
			if !r.awaited(f, other) {
				return true
			}
			fs.of(r.by).heldUp(now)
			unreplicatedPieces.InPlaceUnion(lone)
		}
		return false
	})
	unreplicatedPieces.InPlaceUnion(h.reviewRacks(now, f, fs, least))
	// A second copy is no help if it is on a member as slow as the first.
	h.linger(now, patience, heldOnlyBy(f, slices.DeleteFunc(fs.laggingHolders(f), sharesAsSet)))
	if now.Sub(h.since) > patience {
		unreplicatedPieces.InPlaceUnion(h.lingering)
	}
	return unreplicatedPieces
}

// reviewRacks returns a new set of the pieces that spread in their fetcher's rack but do not leave it, and deprioritises
// those racks. Their outgoing links are too thin for their part of the leases.
func (h *unreplicated) reviewRacks(now time.Time, f *availability.File, fs *fetchers, least time.Duration) *bitset.BitSet {
	stuck := f.None()
	patience := max(least, 4*fs.exit)
	h.confined = slices.DeleteFunc(h.confined, func(r loneRun) bool {
		own := r.by.Holding(f.Key)
		if own == nil || own.Rack() == nil || len(own.Rack().Holdings) == len(f.Holdings) {
			return true
		}
		pieces, age := f.Run(r.first, r.count).Intersection(own.Held()), now.Sub(r.since)
		if pieces.InPlaceDifference(f.Beyond(own.Rack())); pieces.None() {
			fs.exit += (min(age, patience) - fs.exit) / 16
			return true
		}
		if pieces.InPlaceIntersection(f.Tally().Twice); age <= patience || pieces.None() {
			return false
		}
		if !r.awaited(f, func(h *availability.Holding) bool { return h.Rack() != own.Rack() }) {
			return true
		}
		fs.ofRack(r.by.Rack).deprioritise(now)
		stuck.InPlaceUnion(pieces)
		return false
	})
	return stuck
}

// sharesAsSet reports whether a member has the whole file, and is slow only as its operator has asked. That is no fault, so
// nothing that it has is fetched again.
func sharesAsSet(h *availability.Holding) bool {
	return h.Member.Uplink.Capped && h.State == wire.Sealed
}

// linger narrows the lingering pieces to those in the given set. When none is left, it starts again with that set.
// Once some have outlasted the patience, others join them at once, or each holder that is found slow would cost another wait.
func (h *unreplicated) linger(now time.Time, patience time.Duration, pieces *bitset.BitSet) {
	if h.lingering != nil {
		h.lingering.InPlaceIntersection(pieces)
	}
	if h.lingering == nil || h.lingering.None() {
		h.lingering = pieces
		h.since = now
	} else if now.Sub(h.since) > patience {
		h.lingering = pieces
	}
}

// heldOnlyBy returns the pieces that some asker lacks, and that no usable holding has but the given ones.
func heldOnlyBy(f *availability.File, holdings []*availability.Holding) *bitset.BitSet {
	if len(holdings) == 0 {
		return f.None()
	}
	return f.HeldOnlyBy(holdings).Intersection(f.Lacked())
}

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
	lone []loneRun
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

// awaited reports whether some other member has nearly all the pieces before the run. Members download a file mostly in
// order, so until then it is not the fetcher's fault that nobody has taken the run.
func (r loneRun) awaited(f *availability.File) bool {
	earlier := f.Run(0, r.first)
	earlier.InPlaceIntersection(f.Tally().Once)
	return slices.ContainsFunc(f.Tally().Wanters, func(h *availability.Holding) bool {
		return h.Member != r.by && earlier.DifferenceCardinality(h.Held()) < near
	})
}

// follow starts to watch the run of a lease that has just ended.
func (h *unreplicated) follow(now time.Time, l *lease) {
	h.lone = append(h.lone, loneRun{first: l.First, count: l.Count, by: l.to, since: now})
}

// review returns a new set of the pieces that are not spreading, and deprioritises the members that fetched them.
func (h *unreplicated) review(now time.Time, f *availability.File, fs *fetchers) *bitset.BitSet {
	unreplicatedPieces := f.None()
	tally := f.Tally()
	patience := max(time.Second, 4*fs.spread)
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
			if !r.awaited(f) {
				return true
			}
			fs.of(r.by).heldUp(now)
			unreplicatedPieces.InPlaceUnion(lone)
		}
		return false
	})
	// A second copy is no help if it is on a member as slow as the first.
	h.linger(now, heldOnlyBy(f, slices.DeleteFunc(fs.laggingHolders(f), sharesAsSet)))
	if now.Sub(h.since) > patience {
		unreplicatedPieces.InPlaceUnion(h.lingering)
	}
	return unreplicatedPieces
}

// sharesAsSet reports whether a member has the whole file, and is slow only as its operator has asked. That is no fault, so
// nothing that it has is fetched again.
func sharesAsSet(h *availability.Holding) bool {
	return h.Member.Uplink.Capped && h.State == wire.Sealed
}

// linger narrows the lingering pieces to those in the given set. When none is left, it starts again with that set.
func (h *unreplicated) linger(now time.Time, pieces *bitset.BitSet) {
	if h.lingering != nil {
		h.lingering.InPlaceIntersection(pieces)
	}
	if h.lingering == nil || h.lingering.None() {
		h.lingering = pieces
		h.since = now
	}
}

// heldOnlyBy returns the pieces that some asker lacks, and that no usable holding has but the given ones.
func heldOnlyBy(f *availability.File, holdings []*availability.Holding) *bitset.BitSet {
	if len(holdings) == 0 {
		return f.None()
	}
	return f.HeldOnlyBy(holdings).Intersection(f.Lacked())
}

package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// optionalWait is how long a second fetch that only saves time is limited to part of the slack. After that the pieces
// might as well be out of reach, and all of the slack may be spent on them.
const optionalWait = 5 * time.Second

// need is what one round of planning has worked out about a wanted file.
type need struct {
	*availability.File
	tally  *availability.Tally
	watch  *watch
	budget budget.Budget
	place  int // among the round's needs

	// These come from the want that leadWant chose. Origin is nil if nobody who wants the file knows
	// where the origin keeps it.
	release  uint64
	origin   *uplink.Health
	unranged bool
	ofHub    bool // the origin is the hub
	// pause is set if the origin has throttled the token of everyone who could fetch the file.
	pause *pause

	// away are the holdings that are out of reach.
	away []*availability.Holding
	// withheldBy are the holders that the tally leaves out, and lastPart is set if all that they hold may be fetched
	// again; see allowForWithheld.
	withheldBy []*availability.Member
	lastPart   bool

	// anyProven is set if one of those who may fetch it is a proven uploader.
	anyProven bool
	// exposed counts the bytes that are on their way from the origin, or held by no proven uploader.
	exposed int64
	// fetchers are the members that may take it from the origin. If they are helpers, source is where they get it.
	fetchers []*availability.Holding
	source   *wire.Source
	// cutOff is set if none of those who want it can reach the hub, and lent if only other sites want it.
	cutOff, lent bool
	// relieved is since when helpers have fetched it because its askers upload badly, or zero if they do not now.
	relieved time.Time

	// lacking are the pieces that no usable member holds, and no lease is bringing.
	lacking *bitset.BitSet
	// unreplicatedPieces are the pieces that sit with a fetcher who is not passing them on, and
	// that no lease is bringing. Each grant takes its pieces out of both sets.
	unreplicatedPieces *bitset.BitSet
	// returnable are the pieces that the site once lent, and takes back from other sites instead of the origin.
	returnable *bitset.BitSet
	// overdue are the pieces whose imports are taking longer than usual or than the origin would, if the sites pool their links. A connection
	// that has lost packets can stall for a second or more, so an origin link with nothing else to do races them.
	// It does the same for those that are straggling.
	overdue *bitset.BitSet
	// pool is nil unless the sites pool their origin links.
	pool *pool
	// takers is how the sites that wait for the file divide it, if another has all of it. It is nil until first needed.
	takers *pool
}

func (p *plan) assess(f *availability.File) *need {
	n := &need{File: f, tally: f.Tally(), watch: p.watch(f.Key)}
	n.watch.began = cmp.Or(n.watch.began, p.now)
	n.returnable = p.reviewLent(f, n.watch)
	n.budget = p.book.Budget(p.now, f, p.knowledge())
	p.allowForWithheld(n)
	for _, l := range p.leasesOf[f.Key] {
		if l.to.Dormant() {
			n.withheldBy = append(n.withheldBy, l.to)
		}
	}
	want := p.remaining.leadWant(n.tally.Wants)
	n.release = want.Release
	if want.Origin {
		n.origin = p.origin.health(n.release)
		n.unranged = want.Unranged
		n.ofHub = fromHub(f.Key, want)
		if n.ofHub && p.cfg.Hub.Lost(p.now) {
			n.origin.Silence()
		}
	}
	n.pause = p.origin.pauses.blocking(n.tally.Wanters)
	p.chooseFetchers(n)
	n.anyProven = (n.source != nil || n.tally.Askers.Proven > 0) && slices.ContainsFunc(n.fetchers, proven)
	// While the origin is down, the pieces of the one lease that tests it still count as lacking, so that they can be
	// imported.
	down := n.origin != nil && n.origin.Down(p.now)
	coming := p.leased(f, func(l *lease) bool { return l.brings() && (!down || l.imports()) })
	n.lacking = f.All().Difference(n.tally.Once)
	n.lacking.InPlaceDifference(coming)
	n.exposed = f.Bytes(f.AtRisk().Union(p.leased(f, (*lease).fetches)))
	n.unreplicatedPieces = n.budget.Permitted(n.watch.unreplicated.review(p.now, f, &p.fetchers, p.ReportInterval))
	// There is no need to wait and see whether weak askers pass a piece on, if a helper is known to do better.
	if !n.relieved.IsZero() && n.anyProven {
		n.unreplicatedPieces.InPlaceUnion(n.budget.Permitted(f.AtRisk().Intersection(f.Lacked())))
	}
	n.unreplicatedPieces.InPlaceDifference(coming)
	// A new coordinator also waits before it fetches stranded pieces, because their holders are probably joining it.
	if n.watch.strandedSince.IsZero() ||
		n.lacking.Difference(n.returnable).IntersectionCardinality(n.budget.Paid) == 0 {
		n.watch.strandedSince = p.now
	}
	n.overdue = f.None()
	if p.cfg.WANRate > 0 && n.budget.AffordsOptional(0) { // Each race that the origin loses is waste.
		n.overdue = p.leased(f, func(l *lease) bool {
			return l.brings() && l.imports() && p.originOutruns(n, l)
		})
		n.overdue.InPlaceDifference(n.tally.Once.Union(n.budget.Paid))
		n.overdue.InPlaceDifference(p.leased(f, (*lease).fetches))
	}
	n.overdue.InPlaceUnion(p.straggling(n))
	return n
}

// underway reports whether any lease is bringing pieces of the file.
func (p *plan) underway(n *need) bool { return p.leased(n.File, (*lease).brings).Any() }

// proving reports whether the missing pieces may still be found on some member's disk.
func (n *need) proving() bool {
	return (len(n.tally.Unproven) > 0 || n.Searching()) && len(n.tally.Sealed) == 0
}

// doubted reports whether some member has every piece but the wrong digest, and none has sealed the file.
func (n *need) doubted() bool { return len(n.tally.Doubted) > 0 && len(n.tally.Sealed) == 0 }

// affordsAfter reports whether so many bytes may be spent to end a wait that has lasted so long.
func (n *need) affordsAfter(waited time.Duration, bytes int64) bool {
	return n.budget.AffordsOptional(bytes) || (waited > optionalWait && n.budget.Affords(bytes))
}

// firstRun returns a lease on up to limit consecutive pieces of a set, from the
// first at or after a position, wrapping round.
func (n *need) firstRun(pieces *bitset.BitSet, from uint, limit int) wire.Lease {
	first, ok := pieces.NextSet(from)
	if !ok {
		first, _ = pieces.NextSet(0)
	}
	count := 1
	for count < limit && pieces.Test(first+uint(count)) {
		count++
	}
	return wire.Lease{Key: n.Key, First: int(first), Count: count}
}

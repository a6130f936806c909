package lease

import (
	"cmp"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// A piece is stranded if only silent members hold it. For strandedWait, pieces that were never fetched go first, in
	// case such a holder comes back. Waiting longer would leave a gap that stalls the whole-file hash.
	strandedWait = 2 * time.Second
)

// offer is one file's proposal for the next lease on the origin.
type offer struct {
	*need
	lease   wire.Lease
	urgency urgency
}

// urgency is lowest for pieces that only this site's origin link will bring.
type urgency int

const (
	ownShare       urgency = iota
	othersShare            // pooled, and no site has started on it
	heldRemotely           // it would come from another site, given time
	comingRemotely         // another site is fetching it
	secondCopy             // the site has it, on one slow member
	lateElsewhere          // it should have come from another site, or another fetcher, by now
)

// offer proposes the file's most urgent run of pieces that its budget allows, or returns nil. It consumes the set of
// lacking pieces to choose from.
func (p *plan) offer(n *need, pieces *bitset.BitSet) *offer {
	if p.wholeOnly(n) {
		return &offer{need: n, lease: wire.Lease{Key: n.Key, Count: n.Layout.Pieces()}}
	}
	// If the origin ignores Range, a partly fetched file still tries ranges, but only one at a time.
	if n.unranged || (n.origin.IgnoresRange(p.now) && (n.budget.Paid.None() || p.underway(n))) {
		return nil
	}
	limit := p.runLength(p.origin.routeOf(n.release), n, p.unleased(n.release), 1)
	if n.origin.Failing() {
		limit = 1
	}
	if !n.ofHub { // The hub's ranges come from a store that does not count them.
		limit = max(limit, min(limit*n.origin.Stretch(), int(budget.Slack(n.Key.Size)/2/n.Layout.PieceLength)))
	}
	o := &offer{need: n}
	from := uint(0)
	pieces.InPlaceDifference(n.returnable)
	// While the origin is down, the pieces of the leases that test it count as lacking. Each gets its time even so.
	pieces.InPlaceDifference(p.leased(n.File, func(l *lease) bool {
		return l.fetches() && !l.lapsed && (l.draft() || p.lateness(l) <= 0)
	}))
	if n.pool != nil && pieces.Any() {
		pieces, o.urgency = n.pool.narrow(pieces)
		if o.urgency == comingRemotely && p.fetchesForFleet() {
			pieces = n.None()
		} else if o.urgency != ownShare {
			from = p.cfg.Rand.UintN(pieces.Len()) // Other sites are after the same pieces.
		}
	}
	affords := n.budget.Affords
	if pieces.None() {
		pieces = n.unreplicatedPieces
		o.urgency = secondCopy
		// Holders send their earliest pieces first, so those are the ones that will get out by themselves.
		last, _ := pieces.PreviousSet(pieces.Len() - 1)
		for from = last; from > 0 && last-from+1 < uint(limit) && pieces.Test(from-1); {
			from--
		}
		waited := p.now.Sub(cmp.Or(n.relieved, n.watch.unreplicated.since))
		affords = func(bytes int64) bool { return n.affordsAfter(waited, bytes) }
	}
	if pieces.None() && p.lacking == 0 {
		pieces = n.overdue
		o.urgency = lateElsewhere
		affords = n.budget.Affords
	}
	if pieces.None() {
		return nil
	}
	for o.lease = n.firstRun(pieces, from, limit); o.lease.Count > 0; o.lease.Count-- {
		if cost := n.budget.Cost(n.Run(o.lease.First, o.lease.Count)); cost == 0 || affords(cost) {
			return o
		}
	}
	return nil
}

// wanting returns the lacking pieces that the origin may be asked for now.
func (p *plan) wanting(n *need) *bitset.BitSet {
	fresh := n.lacking.Difference(n.budget.Paid)
	postponed := p.now.Sub(n.watch.strandedSince) <= strandedWait || !n.budget.Survives(2*n.Layout.PieceLength) // See prudent.
	if !n.budget.Affords(n.Layout.PieceLength) || (fresh.Any() && postponed) {
		return fresh
	}
	// The slack goes first to the paid pieces that nobody is known to hold, such as those of a silent fetcher's leases.
	// They will come again whatever is left of it, while the others can be waited for.
	pieces := n.budget.Permitted(n.lacking.Clone())
	if unheld := pieces.Difference(n.Tally().Paid); unheld.DifferenceCardinality(fresh) > 0 {
		return unheld
	}
	return pieces
}

// wholeOnly reports whether the file has to come in one response, from its start.
func (p *plan) wholeOnly(n *need) bool {
	if n.origin == nil || (!n.unranged && !n.origin.IgnoresRange(p.now)) || n.lent || n.lacking.None() || p.underway(n) {
		return false
	}
	paid := n.budget.Paid
	if paid.None() || n.budget.Affords(n.Bytes(paid)) {
		return true
	}
	// If no member, present or silent, has some of the pieces, fetching the whole file is the only way to get them.
	return n.lacking.DifferenceCardinality(paid) > 0 && (n.unranged || n.origin.Unrecovered(p.now))
}

// prudent reports whether, with one more lease, the file would stay within the bound on origin bytes even if all of its
// fetchers died. Each would lose the piece that it had begun, which has to be fetched again whether or not any slack is
// left.
func (p *plan) prudent(n *need, w wire.Lease) bool {
	pieces := n.Run(w.First, w.Count)
	cost := n.budget.Cost(pieces)
	working := p.leasesOf[n.Key].running((*lease).fetches)
	if working == 0 && (cost == 0 || w.Whole() || n.lastPart) {
		return true // Without one fetcher, the file would never come.
	}
	unreplaced := p.leased(n.File, func(l *lease) bool { return l.fetches() && l.lapsed })
	unreplaced.InPlaceIntersection(n.lacking)
	loss := cost + n.Bytes(unreplaced.Difference(pieces))
	// If others wait for the file and all its fetchers fall silent, one more must be able to take over.
	successor := flag(n.shared() && cost == 0 && unreplaced.None())
	return n.budget.Survives(loss + int64(working+1+successor)*n.Layout.PieceLength)
}

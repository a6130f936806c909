package lease

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
)

// A fetcher that freezes is missed after a second. Near the end of a release the origin link has no other work meanwhile,
// and the whole site waits. So there its pieces are raced as soon as it is both overdue and quiet.

const (
	// quietAfter is twice the time between two reports in a small site.
	quietAfter = 500 * time.Millisecond
	// A file may spend 1/raceShare of its size on races, if it has at least minRacedPieces.
	raceShare      = 50
	minRacedPieces = 512
)

// straggling returns a new set of the pieces that only overdue and quiet fetchers have or are bringing. It is empty unless
// the file can afford to race them all, since nothing is gained by less.
func (p *plan) straggling(n *need) *bitset.BitSet {
	if n.lacking.Any() || n.source != nil || n.Layout.Pieces() < minRacedPieces {
		return n.None()
	}
	var quiet []*availability.Holding
	for _, l := range p.leasesOf[n.Key] {
		if h := l.to.Holding(n.Key); h != nil && h.Usable() && !slices.Contains(quiet, h) && p.quiet(l.to) {
			quiet = append(quiet, h)
		}
	}
	byQuiet := func(l *lease) bool { return slices.Contains(quiet, l.to.Holding(n.Key)) }
	pieces := p.leased(n.File, byQuiet).Difference(n.tally.Once).Union(heldOnlyBy(n.File, quiet))
	pieces.InPlaceDifference(p.leased(n.File, func(l *lease) bool { return l.brings() && !byQuiet(l) }))
	if n.budget.Spent()+n.Bytes(pieces) > n.Key.Size/raceShare {
		return n.None()
	}
	return n.budget.Permitted(pieces)
}

// quiet reports whether a member has not reported lately, although a lease of its on the origin should be back.
func (p *plan) quiet(m *availability.Member) bool {
	return p.now.Sub(m.Reported) > quietAfter && slices.ContainsFunc(p.leases, func(l *lease) bool {
		return l.to == m && l.fetches() && !l.draft() && p.route(l).Overdue(l.Bytes()*3/2, p.now.Sub(l.granted))
	})
}

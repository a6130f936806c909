package lease

import (
	"github.com/kettle-swarm/kettle/internal/wire"
)

// arrangeBorrowing has the next poll of each other site ask it to fetch part of the files that this site lacks. Nothing
// waits for a lender: this site's own link still takes any piece that nobody else has brought.
func (p *plan) arrangeBorrowing() {
	if p.cfg.WANRate == 0 {
		return
	}
	var needs []*need
	var sources []*wire.Source
	for _, n := range p.needs {
		// A tiny file is here before another site could have heard of it.
		if len(needs) == wire.MaxBorrows || n.origin == nil || !n.ofHub || n.Key.Tiny() || n.unranged ||
			n.tally.Once.All() || n.proving() {
			continue
		}
		if s := p.locate(n, p.helpers.team(p.now, n.Key)); s != nil {
			needs = append(needs, n)
			sources = append(sources, s)
		}
	}
	for _, site := range p.cfg.Sites {
		site.Borrows = func() (borrows []wire.Borrow) {
			for i, n := range needs {
				if !p.shuns(site, n) {
					borrows = append(borrows, p.borrow(n, sources[i], site.Name))
				}
			}
			return borrows
		}
	}
}

// borrow returns what to ask another site to fetch of a file. The lender first fetches its share of the pieces that no
// site has or is fetching. After that it may fetch any other piece that no pooling site has, even one that some other
// site stores, since the link from that site can carry only so much.
func (p *plan) borrow(n *need, s *wire.Source, site string) wire.Borrow {
	b := wire.Borrow{Source: *s, Release: n.release, Lacks: wire.Pack(n.All().Difference(n.tally.Once))}
	if n.pool == nil || p.Blocked != "" {
		return b
	}
	spare := n.lacking.Difference(n.pool.fetching)
	spare.InPlaceDifference(n.budget.Paid)
	spare.InPlaceDifference(n.pool.pooled)
	share := n.pool.shareOf(n, site)
	share.InPlaceIntersection(spare)
	share.InPlaceDifference(n.pool.held)
	b.Share = wire.Pack(share)
	b.Spare = wire.Pack(spare)
	return b
}

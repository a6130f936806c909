package lease

import (
	"cmp"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
)

// A site that holds a whole file is like an origin to the sites that lack it, and they divide the work in the same way.
// Each takes its own share from the holder, and the other shares from the sites that took those. The file then leaves
// the holder about once, and every link between the takers carries part of it. As at the origin, a share is only an
// order of preference, so a taker that is slow or gone holds nobody up.

// Imports returns the pieces of a wanted file that are on their way from other sites, or have come from them.
func (t *Table) Imports(f *availability.File) *bitset.BitSet {
	pieces := t.leased(f, func(l *lease) bool { return l.imports() && l.brings() })
	if w := t.watches[f.Key]; w != nil {
		pieces.InPlaceUnion(f.Tally().Once.Intersection(&w.provenance.imported))
	}
	return pieces
}

// preferred returns the pieces to take first from a site, of some that it holds, and how urgent those are.
func (p *plan) preferred(n *need, from *federation.Availability, pieces *bitset.BitSet) (*bitset.BitSet, urgency) {
	if !from.Held.All() {
		return pieces, ownShare
	}
	if n.takers == nil {
		n.takers = p.divideAmongTakers(n)
	}
	return n.takers.narrow(pieces)
}

// divideAmongTakers gives equal shares of a file to the sites that are waiting for it.
func (p *plan) divideAmongTakers(n *need) *pool {
	pl := &pool{sites: 1 + len(p.cfg.Sites), partners: []partner{{name: p.cfg.Site}}, held: n.None(), fetching: n.None()}
	for _, site := range p.cfg.Sites {
		if theirs := site.Availability(n.Key); theirs != nil && theirs.Waiting {
			pl.partners = append(pl.partners, partner{name: site.Name})
			pl.held.InPlaceUnion(theirs.Held)
			pl.fetching.InPlaceUnion(theirs.Fetching)
			pl.fetching.InPlaceUnion(theirs.Imports)
		}
	}
	slices.SortFunc(pl.partners, func(a, b partner) int { return cmp.Compare(a.name, b.name) })
	pl.share = pl.shareOf(n, p.cfg.Site)
	return pl
}

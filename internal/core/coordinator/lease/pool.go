package lease

import (
	"cmp"
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// A file is cut into at least minStripes parts, to be shared among the sites that pool their origin links. Shares differ by a stripe
// or two, so there are stripesPerSite for each site if that is more.
const minStripes, stripesPerSite = 128, 40

// pool is how the sites that want a file divide the work of fetching it from the origin. Each site works out the shares
// by itself, and never waits for the others to agree. Where they disagree, a piece is either fetched by two sites, or
// fetched later by a site that has finished its own share.
type pool struct {
	sites          int            // in the fleet, whether or not they take part
	partners       []partner      // in order of name
	share          *bitset.BitSet // this site's
	held, fetching *bitset.BitSet // by other sites
	pooled         *bitset.BitSet // those of held that came over a partner's origin link, or may have
}

// partner is a site that takes a share of the origin's work, and the rate of its origin link.
type partner struct {
	name string
	rate float64
}

// divide gives each site that takes part a share in proportion to its origin link.
func (p *plan) divide(n *need) *pool {
	pl := &pool{sites: 1 + len(p.cfg.Sites), held: n.None(), fetching: n.None(), pooled: n.None()}
	pl.partners = []partner{{p.cfg.Site, float64(p.Throughput())}}
	for _, site := range p.cfg.Sites {
		if p.shuns(site, n) {
			continue
		}
		theirs := site.Availability(n.Key)
		if theirs != nil {
			pl.held.InPlaceUnion(theirs.Held)
			pl.fetching.InPlaceUnion(theirs.Fetching)
		}
		if theirs != nil && theirs.Pooling {
			pl.pooled.InPlaceUnion(theirs.Held)
		}
		// A release usually lands everywhere at once, so a site that has not been
		// asked yet is taken to want it.
		if site.Reachable() && (theirs == nil || theirs.Pooling) {
			pl.partners = append(pl.partners, partner{site.Name, float64(site.Rate)})
		}
	}
	slices.SortFunc(pl.partners, func(a, b partner) int { return cmp.Compare(a.name, b.name) })
	pl.share = pl.shareOf(n, p.cfg.Site)
	return pl
}

// shareOf returns a new set of the pieces that fall to a site.
func (pl *pool) shareOf(n *need, site string) *bitset.BitSet {
	unknown := slices.ContainsFunc(pl.partners, func(s partner) bool { return s.rate == 0 })
	var low, high, total float64
	for _, s := range pl.partners {
		if unknown {
			s.rate = 1
		}
		if s.name == site {
			low = total
			high = total + s.rate
		}
		total += s.rate
	}
	// Multiples of the golden ratio fill [0, 1) evenly at every length, so all
	// sites advance through the file together, and a change of rates moves few stripes.
	share := n.None()
	pieces := n.Layout.Pieces()
	width := max(1, pieces/max(minStripes, stripesPerSite*pl.sites))
	for first := 0; first < pieces; first += width {
		_, at := math.Modf(float64(first/width+int(n.Key.Digest[0])) * math.Phi)
		if at*total >= low && at*total < high {
			share.FlipRange(uint(first), uint(min(first+width, pieces)))
		}
	}
	return share
}

// narrow returns the most urgent of some pieces. The result is never empty, so a site never leaves its origin link idle
// for another's sake, and pooling cannot be slower than fetching alone.
func (pl *pool) narrow(pieces *bitset.BitSet) (*bitset.BitSet, urgency) {
	untouched := pieces.Difference(pl.held).Difference(pl.fetching)
	if own := untouched.Intersection(pl.share); own.Any() {
		return own, ownShare
	}
	if untouched.Any() {
		return untouched, othersShare
	}
	if held := pieces.Intersection(pl.held); held.Any() {
		return held, heldRemotely
	}
	return pieces, comingRemotely
}

// fetchesForFleet reports whether the origin link is bringing pieces, in good time, that all sites wait for. A race for pieces that
// another site is bringing would take its share of the link from those. Near the end of a release every site would do so.
func (p *plan) fetchesForFleet() bool {
	return p.leases.running(func(l *lease) bool { return l.forFleet && p.lateness(l) <= 0 }) > 0
}

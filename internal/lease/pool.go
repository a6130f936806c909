package lease

import (
	"cmp"
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/census"
	"github.com/kettle-swarm/kettle/internal/remote"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// stripes is how many parts a pooled file is dealt out in.
const stripes = 128

// pool is how the sites that want a file divide the origin's work. Each site
// works it out alone. Where they disagree, a piece is fetched twice or is taken
// up as another's share: nothing waits for agreement.
type pool struct {
	share          *bitset.BitSet // this site's
	held, fetching *bitset.BitSet // by other sites
}

func (p *plan) divide(n *need) *pool {
	type partner struct {
		name string
		rate float64
	}
	pl := &pool{share: n.None(), held: n.None(), fetching: n.None()}
	partners := []partner{{p.Site, float64(p.OriginRate())}}
	for _, site := range p.Sites {
		stock := site.Stock(n.Key)
		if stock != nil {
			pl.held.InPlaceUnion(stock.Held)
			pl.fetching.InPlaceUnion(stock.Fetching)
		}
		// A release usually lands everywhere at once, so a site that has not been
		// asked yet is taken to want it.
		if site.Reachable() && (stock == nil || stock.Pooling) {
			partners = append(partners, partner{site.Name, float64(site.Rate)})
		}
	}
	slices.SortFunc(partners, func(a, b partner) int { return cmp.Compare(a.name, b.name) })
	unknown := slices.ContainsFunc(partners, func(s partner) bool { return s.rate == 0 })
	var low, high, total float64
	for _, s := range partners {
		if unknown {
			s.rate = 1
		}
		if s.name == p.Site {
			low, high = total, total+s.rate
		}
		total += s.rate
	}
	// Multiples of the golden ratio fill [0, 1) evenly at every length, so all
	// sites advance through the file together, and a change of rates moves few stripes.
	pieces := n.Layout.Pieces()
	width := max(1, pieces/stripes)
	for first := 0; first < pieces; first += width {
		_, at := math.Modf(float64(first/width+int(n.Key.Digest[0])) * math.Phi)
		if at*total >= low && at*total < high {
			pl.share.FlipRange(uint(first), uint(min(first+width, pieces)))
		}
	}
	return pl
}

// narrow returns the most urgent of some pieces. It never returns none of them,
// which is why pooling cannot be slower than fetching alone.
func (pl *pool) narrow(pieces *bitset.BitSet) (*bitset.BitSet, int) {
	untouched := pieces.Difference(pl.held).Difference(pl.fetching)
	if own := untouched.Intersection(pl.share); own.Any() {
		return own, ownShare
	}
	if untouched.Any() {
		return untouched, othersShare
	}
	if held := pieces.Intersection(pl.held); held.Any() {
		return held, heldAbroad
	}
	return pieces, comingAbroad
}

// mayImport reports whether pieces of the file may cross between sites.
func (p *plan) mayImport(n *need) bool {
	return p.WANRate > 0 || n.origin == nil || n.origin.crawling || n.origin.down(p.now)
}

func (p *plan) reachable(name string) bool {
	return slices.ContainsFunc(p.Sites, func(s *remote.Site) bool { return s.Name == name && s.Reachable() })
}

// grantImports fills the links from other sites, a lease from each in turn.
func (p *plan) grantImports() {
	for granted := true; granted; {
		granted = false
		for _, site := range p.Sites {
			granted = p.grantImport(site) || granted
		}
	}
}

func (p *plan) grantImport(site *remote.Site) bool {
	r := p.route(site.Name)
	r.refill(p.now, p.WANRate)
	running := p.count(func(l *lease) bool { return l.Site == site.Name })
	if running >= r.slots || !r.health.allows(p.now, running) {
		return false
	}
	n := p.nextImport(site)
	if n == nil || (p.WANRate > 0 && r.tokens <= 0) {
		r.newEpoch()
		return false
	}
	to := p.choose(n.tally.Wanters, func(h *census.Holding) bool { return h.State == wire.Partial })
	if to == nil {
		return false
	}
	limit := p.runLength(r, n)
	if p.WANRate > 0 {
		limit = min(limit, max(1, int(r.tokens/float64(n.Layout.PieceLength))))
	}
	stock := site.Stock(n.Key)
	first, _ := n.lacking.Intersection(stock.Held).NextSet(0)
	suppliers := slices.DeleteFunc(slices.Clone(stock.Suppliers), func(s remote.Supplier) bool { return !s.Held.Test(first) })
	supplier := suppliers[p.Rand.IntN(len(suppliers))]
	w := n.firstRun(n.lacking.Intersection(supplier.Held), first, min(limit, wire.MaxImport))
	w.From, w.Site = supplier.Addr, site.Name
	r.tokens -= float64(w.Bytes())
	p.grant(n, w, to)
	return true
}

// nextImport returns the file to take from a site next, sharing the link between
// releases as the origin's is.
func (p *plan) nextImport(site *remote.Site) *need {
	var best *need
	var bestCost []int64
	for _, n := range p.needs {
		stock := site.Stock(n.Key)
		if stock == nil || !p.mayImport(n) || n.proving() || n.lacking.IntersectionCardinality(stock.Held) == 0 {
			continue
		}
		running := p.count(func(l *lease) bool { return l.Site == site.Name && l.release == n.release })
		if cost := []int64{p.backlog.rank(n.release, running), n.Bytes(n.lacking)}; best == nil || slices.Compare(cost, bestCost) < 0 {
			best, bestCost = n, cost
		}
	}
	return best
}

package lease

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// minImportShare is the least part of a slot that an import fills, which bounds the number of leases.
const minImportShare = 1.0 / 32

// mayImport reports whether pieces of the file may cross between sites.
func (p *plan) mayImport(n *need) bool {
	return p.cfg.WANRate > 0 || p.originFails(n)
}

// originFails reports whether the origin cannot be counted on for a file.
func (p *plan) originFails(n *need) bool {
	return n.origin == nil || n.origin.Crawling() || n.origin.Down(p.now) || n.pause.long(p.now)
}

func (p *plan) reachable(name string) bool {
	return slices.ContainsFunc(p.cfg.Sites, func(s *federation.Site) bool { return s.Name == name && s.Reachable() })
}

// grantImports fills the links from some other sites, a lease from each in turn.
func (p *plan) grantImports(sites federation.Sites) {
	for _, site := range sites {
		link := p.importLink(site.Name)
		link.Ceiling = link.bucket.Rate
		link.bucket.Refill(p.now)
	}
	for granted, searched := true, 0; granted && searched < maxImportSearch; {
		granted = false
		searched += len(p.needs) * len(sites)
		for _, site := range sites {
			granted = p.grantImport(site) || granted
		}
	}
	for _, site := range sites {
		link := p.importLink(site.Name)
		link.bucket.Working = p.backlogs()[link.Route].leases > 0 || link.bucket.Empty()
	}
}

func (p *plan) grantImport(site *federation.Site) bool {
	link := p.importLink(site.Name)
	// Overdue leases fill slots, but not the link.
	full, runningOut := p.importsFill(site.Name), p.runningOut(link.Route)
	if full && !runningOut {
		return false
	}
	n, pieces, urgent := p.nextImport(site, func(n *need) *bitset.BitSet { return n.lacking })
	races := n == nil && runningOut && p.importLoad(site.Name) < 2*float64(link.Slots())
	if races {
		n, pieces, urgent = p.nextImport(site, func(n *need) *bitset.BitSet { return p.outrun(n, link) })
	} else if full {
		return false
	}
	if n == nil || link.bucket.Empty() {
		link.Underfilled()
		return false
	}
	coded := link.savingsOf(n.release)
	allowed := link.affordable(n.Layout.PieceLength, coded.ratio)
	limit := min(p.runLength(link.Route, n, p.lacking, coded.ratio), allowed, wire.MaxImport)
	if races {
		limit = 1
	}
	theirs := site.Availability(n.Key)
	var from uint
	if urgent == othersShare { // Other sites are after the same pieces.
		from = p.cfg.Rand.UintN(pieces.Len())
	}
	first := uint(n.firstRun(pieces, from, 1).First)
	suppliers := slices.DeleteFunc(slices.Clone(theirs.Suppliers), func(s federation.Supplier) bool {
		return !s.Held.Test(first)
	})
	_, best := p.obtainable(site.Name, n, theirs, n.Run(int(first), 1))
	able := func(h *availability.Holding) bool {
		return filling(h) && (len(link.paths) == 0 || len(p.within(best, site.Name, h.Member, suppliers)) > 0)
	}
	to, trial := p.chooseImporter(site.Name, n, coded, link.paths.leastTroubled(n.tally.Wanters, coded, p.besideRivals(n, int(first), able)))
	supplier := p.chooseSupplier(site.Name, to, p.within(best, site.Name, to, suppliers), coded, trial)
	w := n.firstRun(pieces.Intersection(supplier.Held), first, limit)
	w.From = supplier.Addr
	w.Site = site.Name
	l := p.grant(n, w, to)
	l.trial, l.races, l.cold = trial, races, !link.isWarm(l.path())
	if l.cold {
		l.epoch = 0
	}
	n.watch.provenance.note(site.Name, theirs, n.Run(w.First, w.Count))
	link.bucket.Take(l.linkBytes())
	link.turns.granted(n.release, l.linkBytes())
	return true
}

// importsPerSlot lets a second lease wait behind each one that is flowing. Otherwise a connection would fall idle for a
// round trip after every lease, and TCP is slow to take up such gaps on the others.
const importsPerSlot = 2

// importsFill reports whether the link from a site has all the leases that it should.
func (p *plan) importsFill(site string) bool {
	link := p.importLink(site)
	if p.importLoad(site) > float64(link.Slots())-minImportShare/importsPerSlot {
		return true
	}
	narrowed := p.importWidth(site) >= p.width(link.Route, p.leastImports(link))
	if narrowed {
		link.Underfilled()
	}
	return narrowed
}

// importLoad returns how many of the slots of the link from a site are filled. A lease on a small file spends nearly
// all its time on round trips, so several share a slot, up to one piece's worth. One on a new connection spends half of it so.
func (p *plan) importLoad(site string) (load float64) {
	link := p.importLink(site)
	for _, l := range p.leases {
		if l.Site != site || l.lapsed {
			continue
		}
		share := min(max(float64(l.Bytes())/manifest.MinPieceLength, minImportShare), 1)
		if link.paths.failing(l.path()) { // It only finds out whether the path is back.
			share = minImportShare
		}
		if l.cold && link.Flow.Rate() > 0 {
			share /= 2
		}
		load += share / importsPerSlot
	}
	return load
}

// importWidth returns how many leases the link from a site has, with the small ones counted as parts of one.
func (p *plan) importWidth(site string) (width float64) {
	for _, l := range p.leases {
		if l.Site == site && l.brings() && !l.trial && !p.importLink(site).paths.failing(l.path()) {
			width += min(float64(l.linkBytes())/manifest.MinPieceLength, 1)
		}
	}
	return width
}

// nextImport returns the file to import from a site next, and those of its pieces that sought selects. It shares the
// link between releases by the same rule as the origin link.
func (p *plan) nextImport(
	site *federation.Site, sought func(*need) *bitset.BitSet,
) (best *need, pieces *bitset.BitSet, urgent urgency) {
	var bestCost []int64
	for _, n := range p.needs {
		theirs := site.Availability(n.Key)
		if theirs == nil || p.alone(n) || !p.mayImport(n) || n.proving() || p.shuns(site, n) {
			continue
		}
		wanted := sought(n)
		if wanted.IntersectionCardinality(theirs.Held) == 0 {
			continue
		}
		offered, _ := p.obtainable(site.Name, n, theirs, wanted)
		if offered.None() {
			continue
		}
		first, u := p.preferred(n, theirs, offered)
		cost := []int64{p.importLink(site.Name).turns.rank(n.release, p.remaining), int64(u), n.Bytes(n.lacking)}
		if best == nil || slices.Compare(cost, bestCost) < 0 {
			best = n
			pieces = first
			urgent = u
			bestCost = cost
		}
	}
	return best, pieces, urgent
}

func filling(h *availability.Holding) bool { return h.State == wire.Partial && !h.Opening }

// besideRivals narrows a choice of importers for a piece to those that have no lease on it, if there are any. The member may be why
// that lease is slow.
func (p *plan) besideRivals(n *need, piece int, able func(*availability.Holding) bool) func(*availability.Holding) bool {
	free := func(h *availability.Holding) bool {
		return able(h) && !slices.ContainsFunc(p.leasesOf[n.Key], func(l *lease) bool {
			return l.to == h.Member && l.overlaps(wire.Lease{Key: n.Key, First: piece, Count: 1})
		})
	}
	if slices.ContainsFunc(n.tally.Wanters, free) {
		return free
	}
	return able
}

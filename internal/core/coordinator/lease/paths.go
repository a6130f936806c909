package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// An import that fails says only that one member cannot get pieces from one supplier. So it is that pair that backs off,
// and the rest of the link goes on.

// forgetPathAfter is how long a failure is remembered if nothing has tried the path since.
const forgetPathAfter = 10 * time.Minute

// path is a member of this site, and a supplier in another.
type path struct{ importer, supplier wire.Addr }

// trouble is the record of a path whose last import failed.
type trouble struct {
	uplink.Health
	last time.Time
}

// paths has an entry for each path of a link that is in trouble.
type paths map[path]*trouble

// standing is whether a path should have an import. Better ones come first.
type standing int

const (
	sound standing = iota
	// lastResort has failed lately, and is used only for want of a sound one.
	lastResort
	backingOff
)

func (l *lease) path() path { return path{l.to.Addr, l.From} }

// record learns from how an import ended.
func (l *importLink) record(now time.Time, ended *lease, ret wire.Return) {
	of := ended.path()
	if ret.Problem == nil {
		if ret.Bytes > 0 {
			delete(l.paths, of)
			l.warm[of] = delivery{ended.to, now}
		}
		return
	}
	delete(l.warm, of)
	if l.paths[of] == nil {
		l.paths[of] = &trouble{}
	}
	l.paths[of].Record(now, ended.granted, ended.Lease, ret)
	l.paths[of].last, l.failed = now, now
}

func (ps paths) expire(now time.Time) {
	maps.DeleteFunc(ps, func(_ path, t *trouble) bool { return now.Sub(t.last) > forgetPathAfter })
}

func (ps paths) failing(of path) bool { return ps[of] != nil && ps[of].Failing() }

// suppliers returns those of the paths, in order.
func (ps paths) suppliers() (addrs []wire.Addr) {
	for of := range ps {
		addrs = append(addrs, of.supplier)
	}
	slices.SortFunc(addrs, wire.Addr.Compare)
	return slices.Compact(addrs)
}

// failedLately reports whether a supplier has failed any member lately.
func (ps paths) failedLately(now time.Time, supplier wire.Addr) bool {
	for of, t := range ps {
		if of.supplier == supplier && now.Sub(t.last) < restTime {
			return true
		}
	}
	return false
}

// leastTroubled narrows a choice of importers to those whose last import arrived or that have had no failure, or else to the one
// that failed longest ago. Otherwise many members without a route could take turns at the last piece for ever.
func (ps paths) leastTroubled(wanters []*availability.Holding, s *savings, able func(*availability.Holding) bool) func(*availability.Holding) bool {
	if len(ps) == 0 {
		return able
	}
	failed := map[wire.Addr]time.Time{}
	for of, t := range ps {
		if !s.importers[of.importer].partner.IsValid() && t.last.After(failed[of.importer]) {
			failed[of.importer] = t.last
		}
	}
	longestAgo := slices.MinFunc(slices.DeleteFunc(slices.Clone(wanters), func(h *availability.Holding) bool { return !able(h) }),
		func(a, b *availability.Holding) int { return failed[a.Member.Addr].Compare(failed[b.Member.Addr]) })
	return func(h *availability.Holding) bool {
		return failed[h.Member.Addr].Equal(failed[longestAgo.Member.Addr]) && able(h)
	}
}

// sitesByTrouble returns the sites to which no path is in trouble, and the others with the last to have failed last.
func (p *plan) sitesByTrouble() (healthy, troubled federation.Sites) {
	for _, site := range p.cfg.Sites {
		if len(p.importLink(site.Name).paths) == 0 {
			healthy = append(healthy, site)
		} else {
			troubled = append(troubled, site)
		}
	}
	slices.SortStableFunc(troubled, func(a, b *federation.Site) int {
		return p.importLink(a.Name).failed.Compare(p.importLink(b.Name).failed)
	})
	return healthy, troubled
}

func (p *plan) standing(site string, of path) standing {
	t := p.importLink(site).paths[of]
	switch {
	case t == nil:
		return sound
	case !t.Allows(p.now, p.leases.running(func(l *lease) bool { return l.Site == site && l.path() == of })):
		return backingOff
	case p.now.Sub(t.last) < restTime:
		return lastResort
	default:
		return sound
	}
}

// within returns the suppliers to which a member has a path of some standing, or a better one.
func (p *plan) within(limit standing, site string, to *availability.Member, all []federation.Supplier) []federation.Supplier {
	return slices.DeleteFunc(slices.Clone(all), func(s federation.Supplier) bool {
		return p.standing(site, path{to.Addr, s.Addr}) > limit
	})
}

// obtainable returns the pieces of a file that some member can be given an import of, over the best paths that have any of
// those sought. A file without any must be skipped, or it would be chosen every time and hold up the other files.
func (p *plan) obtainable(site string, n *need, theirs *federation.Availability, sought *bitset.BitSet) (*bitset.BitSet, standing) {
	pieces := n.None()
	for _, limit := range []standing{sound, lastResort} {
		for _, s := range theirs.Suppliers {
			if slices.ContainsFunc(n.tally.Wanters, func(h *availability.Holding) bool {
				return filling(h) && p.standing(site, path{h.Member.Addr, s.Addr}) <= limit
			}) {
				pieces.InPlaceUnion(s.Held)
			}
		}
		if pieces.InPlaceIntersection(sought); pieces.Any() {
			return pieces, limit
		}
	}
	return pieces, backingOff
}

// importTrouble returns why some pieces do not arrive from the sites that have them, or nil if some path may yet work.
func (p *plan) importTrouble(n *need, pieces *bitset.BitSet) (why *errcode.Error) {
	for _, site := range p.cfg.Sites {
		theirs := site.Availability(n.Key)
		if theirs == nil {
			continue
		}
		for _, s := range theirs.Suppliers {
			if s.Held.IntersectionCardinality(pieces) == 0 {
				continue
			}
			for _, h := range n.tally.Wanters {
				t := p.importLink(site.Name).paths[path{h.Member.Addr, s.Addr}]
				if t == nil || !t.Failing() {
					return nil
				}
				if why == nil {
					why = t.Obstacle(p.now)
				}
			}
		}
	}
	return why
}

package federation

import (
	"cmp"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// Other sites are given at least spareSuppliers, to spread their load over,
	// and as many more as it takes to cover the site's pieces, up to maxSuppliers.
	spareSuppliers = 3
	maxSuppliers   = 12
)

// Place returns a site's number among the others, or zero if it is not one of them.
func (sites Sites) Place(name string) int {
	return max(0, slices.IndexFunc(sites, func(s *Site) bool { return s.Name == name }))
}

// Suppliers picks the members that the site at some [Sites.Place] should take a file from. Each site starts further along the
// holders, so that their ports share the load. The choice is stable, and the same for all the files that the same members have sealed,
// so that connections across the distance stay warm.
func Suppliers(f *availability.File, place int) []wire.Supplier {
	var suppliers []wire.Supplier
	uncovered := f.Tally().Once.Clone()
	consider := func(h *availability.Holding) {
		held := h.Held()
		needed := len(suppliers) < spareSuppliers || uncovered.IntersectionCardinality(held) > 0
		if needed && held.Any() && len(suppliers) < maxSuppliers {
			uncovered.InPlaceDifference(held)
			suppliers = append(suppliers, wire.Supplier{
				Addr: h.Member.Addr, Held: wire.Pack(held), Sealed: h.State == wire.Sealed,
			})
		}
	}
	for _, h := range rotated(lastInLine(f.Tally().Sealed, (place+1)*spareSuppliers), place*spareSuppliers) {
		consider(h)
	}
	for _, h := range rotated(f.Holdings, place*spareSuppliers) {
		if h.Usable() && h.State == wire.Partial {
			consider(h)
		}
	}
	return suppliers
}

// lastInLine returns up to so many holdings, of the members that are the least likely to coordinate.
func lastInLine(holdings []*availability.Holding, count int) (last []*availability.Holding) {
	later := func(a, b *availability.Holding) int { return cmp.Compare(b.Member.Rank, a.Member.Rank) }
	for _, h := range holdings {
		if at, _ := slices.BinarySearchFunc(last, h, later); at < count {
			last = slices.Insert(last, at, h)[:min(len(last)+1, count)]
		}
	}
	return last
}

// rotated returns a list that begins so many places further on, and wraps round.
func rotated(holdings []*availability.Holding, places int) []*availability.Holding {
	at := places % max(len(holdings), 1)
	return slices.Concat(holdings[at:], holdings[:at])
}

// Substitutes returns some more suppliers for a site that the given ones have failed, if the rest do not cover the file.
func Substitutes(tracker *availability.Tracker, f *availability.File, usual []wire.Supplier, failed map[wire.Addr]bool) (more []wire.Supplier) {
	if len(failed) == 0 {
		return nil
	}
	uncovered := f.Tally().Once.Clone()
	for _, s := range usual {
		if !failed[s.Addr] {
			uncovered.InPlaceDifference(s.Held.Unpack(f.Layout.Pieces()))
		}
	}
	for c := range tracker.Copies(f.Key) {
		if uncovered.None() || len(more) == spareSuppliers {
			break
		}
		held := f.All() // A stored copy is proved when it is asked for.
		if h := c.Member.Holding(f.Key); h != nil && h.State == wire.Partial {
			held = h.Held()
		} else if h != nil && h.State == wire.Doubted {
			continue
		}
		if c.Usable && !failed[c.Member.Addr] && uncovered.IntersectionCardinality(held) > 0 {
			more = append(more, wire.Supplier{Addr: c.Member.Addr, Held: wire.Pack(held), Sealed: c.Sealed})
		}
	}
	return more
}

// DoubtedSupplier returns a member with a doubted copy of a file, if the site has no sealed one. It prefers one that has not
// failed the site that asks.
func DoubtedSupplier(f *availability.File, failed map[wire.Addr]bool) wire.Addr {
	tally := f.Tally()
	if len(tally.Doubted) == 0 || len(tally.Sealed) > 0 {
		return wire.Addr{}
	}
	i := slices.IndexFunc(tally.Doubted, func(h *availability.Holding) bool { return !failed[h.Member.Addr] })
	return tally.Doubted[max(i, 0)].Member.Addr
}

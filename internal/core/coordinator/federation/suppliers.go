package federation

import (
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

// Suppliers picks the members that other sites should take a file from. The
// choice is stable, so that connections across the distance stay warm.
func Suppliers(f *availability.File) []wire.Supplier {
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
	for _, h := range f.Tally().Sealed {
		consider(h)
	}
	for _, h := range f.Holdings {
		if h.Usable() && h.State == wire.Partial {
			consider(h)
		}
	}
	return suppliers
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

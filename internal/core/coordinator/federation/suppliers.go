package federation

import (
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

// DoubtedSupplier returns a member with a doubted copy of a file, if the site has no sealed one.
func DoubtedSupplier(f *availability.File) wire.Addr {
	if tally := f.Tally(); len(tally.Doubted) > 0 && len(tally.Sealed) == 0 {
		return tally.Doubted[0].Member.Addr
	}
	return wire.Addr{}
}

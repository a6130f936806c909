package coordinator

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// keep tells a member which of the files that it would evict it is the keeper of.
func (c *Coordinator) keep(addr wire.Addr, surplus *wire.Surplus) {
	m, keep := c.census.Member(addr), &wire.Keep{ID: surplus.ID}
	for _, key := range surplus.Keys {
		if c.keeps(m, key) {
			keep.Keys = append(keep.Keys, key)
		}
	}
	c.send(addr, keep)
}

// keeps reports whether no usable member has a better claim to keep a file. A
// census with gaps, such as a successor's, errs towards more keepers.
func (c *Coordinator) keeps(m *availability.Member, key source.Key) bool {
	own := m.Holding(key)
	if own == nil {
		return true
	}
	rank := evict.Rank(m.Rank, key)
	return !slices.ContainsFunc(c.census.File(key).Holdings, func(h *availability.Holding) bool {
		sealed := h.State == wire.Sealed
		if sealed != (own.State == wire.Sealed) {
			return sealed && h.Usable()
		}
		return h.Usable() && evict.Rank(h.Member.Rank, key) < rank
	})
}

package coordinator

import (
	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// keep tells a member which of the files that it would evict it is the keeper of.
func (c *Coordinator) keep(addr wire.Addr, surplus *wire.Surplus) {
	m, keep := c.tracker.Member(addr), &wire.Keep{ID: surplus.ID}
	for _, key := range surplus.Keys {
		if c.keeps(m, key) {
			keep.Keys = append(keep.Keys, key)
		}
	}
	c.send(addr, keep)
}

// keeps reports whether no usable member has a better claim to keep a file. A sealed copy has a better claim than any
// other. While some members' files are not known yet, this errs towards more keepers.
func (c *Coordinator) keeps(m *availability.Member, key source.Key) bool {
	// A member that has not listed the file yet is taken to have it sealed, so that it yields to sealed copies only.
	known := !m.Listed()
	sealed := true
	for other := range c.tracker.Copies(key) {
		if other.Member == m {
			known = true
			sealed = other.Sealed
			break
		}
	}
	if !known {
		return true
	}
	rank := evict.Rank(m.Rank, key)
	for other := range c.tracker.Copies(key) {
		better := other.Sealed
		if other.Sealed == sealed {
			better = evict.Rank(other.Member.Rank, key) < rank
		}
		if better && other.Usable {
			return false
		}
	}
	return true
}

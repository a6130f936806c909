package coordinator

import (
	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// keep answers a member that is about to evict files, with those of them that it should evict last because it is the
// site's keeper of them. See package evict.
func (c *Coordinator) keep(addr wire.Addr, surplus *wire.Surplus) *wire.Keep {
	m := c.tracker.Member(addr)
	keep := &wire.Keep{}
	for _, key := range surplus.Keys {
		if c.keeps(m, key) {
			keep.Keys = append(keep.Keys, key)
		}
	}
	return keep
}

// keeps reports whether a member is the keeper of a file: no usable member comes before it. Sealed copies come before
// the others, and evict.Rank decides among equals. While some members' files are not known yet, this errs towards more
// keepers.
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

package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/census"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// introductions is how many peers a lonely member is given. All but one are
	// from its own rack if possible; that one keeps the racks joined.
	introductions = 4
	// ripeAfter is how long the mesh gets to spread a piece by itself.
	ripeAfter = 500 * time.Millisecond
	// rescuesPerRipening keeps a mesh that is merely slow from being sent, all of
	// it, to the few who are ahead. One link is enough to join two islands.
	rescuesPerRipening = 8
	// proveAgain spaces the requests that a member hash a file.
	proveAgain = 2 * time.Second
)

// mesh is what the coordinator remembers in order to introduce peers.
type mesh struct {
	files   map[source.Key]*spread
	ripened time.Time
	proved  map[proof]time.Time
}

// spread is which pieces of a file everyone ought to be able to get by now.
type spread struct {
	ripe, ripening *bitset.BitSet
	rescues        int
}

type proof struct {
	member *census.Member
	key    source.Key
}

func newMesh() mesh {
	return mesh{files: map[source.Key]*spread{}, proved: map[proof]time.Time{}}
}

func (m *mesh) forget(member *census.Member) {
	maps.DeleteFunc(m.proved, func(p proof, _ time.Time) bool { return p.member == member })
}

func (c *Coordinator) ripen() {
	if c.now.Sub(c.mesh.ripened) < ripeAfter {
		return
	}
	files := map[source.Key]*spread{}
	for _, f := range c.census.Wanted() {
		s := &spread{ripe: f.None(), ripening: f.Tally().Once}
		if old := c.mesh.files[f.Key]; old != nil {
			s.ripe = old.ripening
		}
		files[f.Key] = s
	}
	c.mesh.files, c.mesh.ripened = files, c.now
	maps.DeleteFunc(c.mesh.proved, func(_ proof, at time.Time) bool { return c.now.Sub(at) > proveAgain })
}

// prove has members hash what they have on disk, if the site may need it.
func (c *Coordinator) prove(f *census.File) {
	tally := f.Tally()
	if len(tally.Sealed) > 0 {
		return
	}
	for _, h := range tally.Unproven {
		if p := (proof{h.Member, f.Key}); c.mesh.proved[p].IsZero() {
			c.mesh.proved[p] = c.now
			c.Send(h.Member.Addr, &wire.Prove{Key: f.Key})
		}
	}
}

// introduce answers one holding's call for peers. It prefers those in met, who
// were picked for the report's other files, so that one link serves a whole
// release; it returns met with its own picks added.
func (c *Coordinator) introduce(m *census.Member, f *census.File, h wire.Holding, met []*census.Member) []*census.Member {
	if h.Starved {
		c.rescue(m, f)
	}
	if !h.Lonely {
		return met
	}
	var peers []wire.Addr
	suits := func(other *census.Member) bool {
		h := other.Holding(f.Key)
		return other != m && h != nil && h.Usable() && !slices.Contains(peers, other.Addr)
	}
	for _, other := range met {
		if len(peers) < introductions && suits(other) {
			peers = append(peers, other.Addr)
		}
	}
	for len(peers) < introductions {
		other := c.draw(f, func(h *census.Holding) bool {
			return len(peers) > 0 && h.Member.Rack == m.Rack && h.State != wire.Unproven && suits(h.Member)
		})
		if other == nil {
			other = c.draw(f, func(h *census.Holding) bool { return suits(h.Member) })
		}
		if other == nil {
			break
		}
		other.Neighbours++
		peers, met = append(peers, other.Addr), append(met, other)
	}
	if len(peers) > 0 {
		c.Send(m.Addr, &wire.Introduce{Key: f.Key, Peers: peers})
	}
	return met
}

// rescue introduces a starved member to someone who has what it needs.
func (c *Coordinator) rescue(m *census.Member, f *census.File) {
	s, own := c.mesh.files[f.Key], m.Holding(f.Key)
	if s == nil || s.rescues == rescuesPerRipening {
		return
	}
	needed := s.ripe.Difference(own.Held())
	if needed.None() && own.State != wire.Doubted {
		return
	}
	other := c.draw(f, func(h *census.Holding) bool {
		if own.State == wire.Doubted {
			return h.Usable() && h.State == wire.Sealed
		}
		return h.Usable() && h.Held().IntersectionCardinality(needed) > 0
	})
	if other != nil {
		s.rescues++
		other.Neighbours++
		c.Send(m.Addr, &wire.Introduce{Key: f.Key, Peers: []wire.Addr{other.Addr}, Rescue: true})
	}
}

// draw returns the less busy of two suitable members drawn at random, or nil.
// One draw would crowd the early arrivals; the least busy of all would string the
// late ones into a chain.
func (c *Coordinator) draw(f *census.File, suits func(*census.Holding) bool) *census.Member {
	var best *census.Member
	for range 2 {
		start := c.cfg.Rand.IntN(len(f.Holdings))
		for i := range f.Holdings {
			if h := f.Holdings[(start+i)%len(f.Holdings)]; suits(h) {
				if best == nil || h.Member.Neighbours < best.Neighbours {
					best = h.Member
				}
				break
			}
		}
	}
	return best
}

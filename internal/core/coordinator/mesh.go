package coordinator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// introductions is how many peers a lonely member is given. All but one are
	// from its own rack if possible; that one keeps the racks joined.
	introductions = 4
	// spreadTime is how long the mesh gets to spread a piece by itself.
	spreadTime = 500 * time.Millisecond
	// rescuesPerSample keeps a mesh that is merely slow from being sent, all of
	// it, to the few who are ahead. One link is enough to join two islands.
	rescuesPerSample = 8
	// crowded is more neighbours than a member looks for by itself.
	crowded = 20
	// slowFactor is how many times slower than the best an uplink must be to be passed over.
	slowFactor = 10
)

// mesh introduces the members that want a file to those that hold or want it.
type mesh struct {
	rand    *rand.Rand
	send    func(wire.Addr, wire.Message)
	files   map[source.Key]*spread // of the files that were wanted as of ripened
	sampled time.Time
}

// spread is which pieces of a file everyone ought to be able to get by now.
type spread struct {
	expected, latest *bitset.BitSet
	rescues          int   // since the last ripening
	bestUplink       int64 // of those that hold or want the file
}

// sample counts as ripe what the site held at the last ripening, and reports whether
// one was due.
func (w *mesh) sample(now time.Time, wanted []*availability.File) bool {
	if now.Sub(w.sampled) < spreadTime {
		return false
	}
	files := map[source.Key]*spread{}
	for _, f := range wanted {
		s := &spread{expected: f.None(), latest: f.Tally().Once}
		for _, h := range f.Holdings {
			s.bestUplink = max(s.bestUplink, h.Member.Uplink)
		}
		if old := w.files[f.Key]; old != nil {
			s.expected = old.latest
		}
		files[f.Key] = s
	}
	w.files, w.sampled = files, now
	return true
}

// introduce answers one holding's call for peers. It prefers those in met, who
// were picked for the report's other files, so that one link serves a whole
// release; it returns met with its own picks added.
func (w *mesh) introduce(m *availability.Member, f *availability.File, h wire.Holding, met []*availability.Member) []*availability.Member {
	if h.Starved {
		w.rescue(m, f)
	}
	if !h.Lonely {
		return met
	}
	var peers []wire.Addr
	suits := func(other *availability.Member) bool {
		h := other.Holding(f.Key)
		return other != m && h != nil && h.Usable() && !slices.Contains(peers, other.Addr)
	}
	for _, other := range met {
		if len(peers) < introductions && suits(other) {
			peers = append(peers, other.Addr)
		}
	}
	for len(peers) < introductions {
		other := w.draw(f, func(h *availability.Holding) bool {
			return len(peers) > 0 && h.Member.Rack == m.Rack && h.State != wire.Unproven && suits(h.Member)
		})
		if other == nil {
			other = w.draw(f, func(h *availability.Holding) bool { return suits(h.Member) })
		}
		if other == nil {
			break
		}
		other.Neighbours++
		peers, met = append(peers, other.Addr), append(met, other)
	}
	if len(peers) > 0 {
		w.send(m.Addr, &wire.Introduce{Key: f.Key, Peers: peers})
	}
	return met
}

// rescue introduces a starved member to someone who has what it needs.
func (w *mesh) rescue(m *availability.Member, f *availability.File) {
	s, own := w.files[f.Key], m.Holding(f.Key)
	if s == nil || s.rescues == rescuesPerSample {
		return
	}
	needed := s.expected.Difference(own.Held())
	if needed.None() && own.State != wire.Doubted {
		return
	}
	supplies := func(h *availability.Holding) bool {
		if own.State == wire.Doubted {
			return h.Usable() && h.State == wire.Sealed
		}
		return h.Usable() && h.Held().IntersectionCardinality(needed) > 0
	}
	// A holder that is far slower than the others, or has its hands full, gains nothing from
	// another neighbour. Once in a while one is tried anyway, in case its neighbours are useless.
	other := w.draw(f, func(h *availability.Holding) bool {
		slow := h.Member.Uplink > 0 && h.Member.Uplink < s.bestUplink/slowFactor
		return !slow && h.Member.Neighbours < crowded && supplies(h)
	})
	if other == nil && s.rescues == 0 {
		other = w.draw(f, supplies)
	}
	if other != nil {
		s.rescues++
		other.Neighbours++
		w.send(m.Addr, &wire.Introduce{Key: f.Key, Peers: []wire.Addr{other.Addr}, Rescue: true})
	}
}

// draw returns the less busy of two suitable members drawn at random, or nil.
// One draw would crowd the early arrivals; the least busy of all would string the
// late ones into a chain.
func (w *mesh) draw(f *availability.File, suits func(*availability.Holding) bool) *availability.Member {
	var best *availability.Member
	for range 2 {
		start := w.rand.IntN(len(f.Holdings))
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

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
	// introductions is how many peers are named to a member that has too few neighbours. If possible all but one are
	// from its own rack. The other is from anywhere, which keeps the racks connected.
	introductions = 4
	// spreadTime is how long a new piece is given to spread before a member that lacks it is sent to its holders.
	spreadTime = 500 * time.Millisecond
	// rescuesPerSample bounds the rescues for one file in each spreadTime. Otherwise, when pieces are merely spreading
	// slowly, every member would be sent to the few that are ahead. One link is enough to join two groups that have no
	// connection.
	rescuesPerSample = 8
	// crowded is more neighbours than a member looks for by itself.
	crowded = 20
)

// mesh introduces the members that want a file to those that hold or want it.
type mesh struct {
	rand    *rand.Rand
	send    func(wire.Addr, wire.Message)
	files   map[source.Key]*spread // for each file that was wanted at the last sample
	sampled time.Time
}

// spread has the last two samples of the pieces that the site holds of one file. Expected is the older one: those
// pieces have had time to spread, so every member ought to be able to get them.
type spread struct {
	expected, latest *bitset.BitSet
	rescues          int // since the last sample
}

// sample records which pieces the site holds, once every spreadTime. It reports whether a sample was due.
func (w *mesh) sample(now time.Time, wanted []*availability.File) bool {
	if now.Sub(w.sampled) < spreadTime {
		return false
	}
	files := map[source.Key]*spread{}
	for _, f := range wanted {
		s := &spread{expected: f.None(), latest: f.Tally().Once}
		if old := w.files[f.Key]; old != nil {
			s.expected = old.latest
		}
		files[f.Key] = s
	}
	w.files = files
	w.sampled = now
	return true
}

// introduce names peers to a member whose report asks for them for one file. It prefers the members in met, which were
// chosen for the other files of the same report, so that one link serves a whole release. It returns met with its own
// choices added.
func (w *mesh) introduce(
	m *availability.Member, f *availability.File, h wire.Holding, met []*availability.Member,
) []*availability.Member {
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
		peers = append(peers, other.Addr)
		met = append(met, other)
	}
	if len(peers) > 0 {
		w.send(m.Addr, &wire.Introduce{Key: f.Key, Peers: peers})
	}
	return met
}

// rescue introduces a member whose neighbours have nothing that it needs to a member that does.
func (w *mesh) rescue(m *availability.Member, f *availability.File) {
	s := w.files[f.Key]
	own := m.Holding(f.Key)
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
	// A holder whose uplink is slow, or has many neighbours already, could not serve another well. One
	// such holder is still tried in each sample, in case its present neighbours are not passing pieces on.
	other := w.draw(f, func(h *availability.Holding) bool {
		return !h.Member.Uplink.Slow && h.Member.Neighbours < crowded && supplies(h)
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

// draw picks two suitable members at random, and returns the one with fewer neighbours, or nil. With one pick, the
// members that arrived early would collect too many neighbours. With the least busy of all, those that arrive late
// would form a chain.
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

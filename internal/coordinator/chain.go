package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/census"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// paceSpan is how many reporting intervals a member's pace is measured over.
	paceSpan = 4
	// minLag is how many pieces a member must be behind before it can count as slow.
	minLag = 8
)

// relay is the order in which a file passes from member to member. Those through
// whom it enters the site form a ring. The rest hang from the ring in chains.
type relay struct {
	ring   []*census.Member
	chains [][]*census.Member
	// slow members hang from the chains' ends, where they hold nobody up.
	slow    []*census.Member
	places  map[*census.Member]*place
	sampled time.Time
}

// place is one member's part in a relay.
type place struct {
	predecessor *census.Member // as it was last told
	counts      []uint         // of its pieces, at the last few samples
}

func (c *Coordinator) relayOf(key source.Key) *relay {
	if c.relays[key] == nil {
		c.relays[key] = &relay{chains: make([][]*census.Member, c.cfg.Chains), places: map[*census.Member]*place{}}
	}
	return c.relays[key]
}

// splice brings every wanted file's relay up to date, and tells the members whose
// predecessor has changed.
func (c *Coordinator) splice() {
	wanted := c.census.Wanted()
	maps.DeleteFunc(c.relays, func(key source.Key, _ *relay) bool { return !slices.Contains(wanted, c.census.File(key)) })
	for _, f := range wanted {
		r := c.relayOf(f.Key)
		r.prune(f)
		r.admit(f)
		if s := c.mesh.files[f.Key]; len(r.ring) == 0 && len(f.Tally().Sealed) > 0 {
			r.enring(f.Tally().Sealed[0].Member)
		} else if s != nil && s.rescues == 0 && r.rescue(f, s) {
			s.rescues++
		}
		if c.now.Sub(r.sampled) >= max(ripeAfter/2, time.Duration(len(r.places))*time.Millisecond) {
			r.sampled = c.now
			r.demote(f)
		}
		r.walk(func(m, predecessor *census.Member) {
			if p := r.places[m]; p.predecessor != predecessor && m != predecessor && m.Holding(f.Key).Wants() {
				p.predecessor, p.counts = predecessor, nil // Its pace so far was its last predecessor's.
				c.Send(m.Addr, &wire.Introduce{Key: f.Key, Peers: []wire.Addr{predecessor.Addr}, Chain: true})
			}
		})
	}
}

// walk visits each member with its predecessor.
func (r *relay) walk(visit func(m, predecessor *census.Member)) {
	if len(r.ring) == 0 {
		return
	}
	follow := func(last *census.Member, line []*census.Member) *census.Member {
		for _, m := range line {
			visit(m, last)
			last = m
		}
		return last
	}
	follow(r.ring[len(r.ring)-1], r.ring)
	for i, chain := range r.chains {
		last := follow(r.ring[i%len(r.ring)], chain)
		for j := i; j < len(r.slow); j += len(r.chains) {
			visit(r.slow[j], last)
		}
	}
}

func relays(h *census.Holding) bool {
	return h != nil && h.Usable() && h.State != wire.Doubted && (h.Wants() || h.State == wire.Sealed)
}

func (r *relay) prune(f *census.File) {
	gone := func(m *census.Member) bool { return !relays(m.Holding(f.Key)) }
	r.unlink(gone)
	maps.DeleteFunc(r.places, func(m *census.Member, _ *place) bool { return gone(m) })
}

func (r *relay) unlink(match func(*census.Member) bool) {
	r.ring, r.slow = slices.DeleteFunc(r.ring, match), slices.DeleteFunc(r.slow, match)
	for i := range r.chains {
		r.chains[i] = slices.DeleteFunc(r.chains[i], match)
	}
}

// admit puts each new wanter at the end of the shortest chain.
func (r *relay) admit(f *census.File) {
	for _, h := range f.Tally().Wanters {
		if r.places[h.Member] != nil || !relays(h) {
			continue
		}
		shortest := 0
		for i, chain := range r.chains {
			if len(chain) < len(r.chains[shortest]) {
				shortest = i
			}
		}
		r.places[h.Member], r.chains[shortest] = &place{}, append(r.chains[shortest], h.Member)
	}
}

// enring moves a member into the ring.
func (r *relay) enring(m *census.Member) {
	if slices.Contains(r.ring, m) {
		return
	}
	r.unlink(func(other *census.Member) bool { return other == m })
	if r.ring = append(r.ring, m); r.places[m] == nil {
		r.places[m] = &place{}
	}
}

// rescue moves into the ring a member with pieces that the ring lacks, if there is one.
func (r *relay) rescue(f *census.File, s *spread) bool {
	lacking := s.ripe.Clone()
	for _, m := range r.ring {
		lacking.InPlaceDifference(m.Holding(f.Key).Held())
	}
	for _, h := range f.Holdings {
		if lacking.Any() && relays(h) && h.Held().IntersectionCardinality(lacking) > 0 {
			r.enring(h.Member)
			return true
		}
	}
	return false
}

// demote moves to the end those who gain much less than their predecessors, and
// have less than those had a while ago.
func (r *relay) demote(f *census.File) {
	for m, p := range r.places {
		p.counts = append(p.counts[max(0, len(p.counts)-paceSpan):], m.Holding(f.Key).Held().Count())
	}
	var slow []*census.Member
	r.walk(func(m, predecessor *census.Member) {
		own, ahead := r.places[m].counts, r.places[predecessor].counts
		if len(own) <= paceSpan || len(ahead) <= paceSpan || slices.Contains(r.slow, m) {
			return
		}
		if own[paceSpan]+minLag < ahead[paceSpan-2] && 3*(own[paceSpan]-own[0]) < 2*(ahead[paceSpan]-ahead[0]) {
			slow = append(slow, m)
		}
	})
	r.unlink(func(m *census.Member) bool { return slices.Contains(slow, m) })
	r.slow = append(r.slow, slow...)
}

package swarm

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// A node looks for more neighbours while it has dialled fewer than minDialled
	// for a file and has fewer than enough in all.
	minDialled = 4
	enough     = 8
	// One that has fallen behind by wellAhead pieces looks until it has plenty.
	plenty    = 16
	wellAhead = 8
)

// Meet takes an introduction.
func (s *Swarm) Meet(m *wire.Introduce) {
	f := s.files[m.Key]
	if f == nil || !f.wants() || s.hushed {
		return
	}
	for _, addr := range m.Peers[:min(len(m.Peers), enough)] {
		if m.Rescue {
			s.await(f, addr, s.Site)
		}
		s.approach(f, addr, m.Rescue)
	}
}

// approach offers a file to a peer. A rescuer is asked however many neighbours
// the file has, and even if it has been asked before.
func (s *Swarm) approach(f *file, addr wire.Addr, rescuer bool) {
	n := s.neighbourAt(addr, s.Site)
	if n != nil && rescuer && !s.prod(n) {
		n = nil
	}
	switch {
	case n == nil && (rescuer || s.lonely(f, true)):
		s.dial(addr, s.Site)
	case n != nil && n.view(f.key) == nil:
		s.offer(s.addView(n, f), true)
	case n != nil && rescuer:
		s.offer(n.view(f.key), true)
	}
}

// prod reports whether a link is still worth asking on, and drops it if not. After
// a cut has healed, TCP leaves an old link silent for as long again.
func (s *Swarm) prod(n *neighbour) bool {
	if n.prodded.IsZero() {
		n.prodded = s.now
	}
	if n.heard && s.now.Sub(n.prodded) > stuckAfter && (len(n.requests) == 0 || s.stuck(n)) {
		s.drop(n)
		return false
	}
	return true
}

// Needs says what a file needs from the coordinator.
func (s *Swarm) Needs(key source.Key) (lonely, starved bool) {
	f := s.files[key]
	if f == nil || !f.wants() || s.hushed || (f.held != nil && f.held.All() && f.state != wire.Doubted) {
		return false, false
	}
	starved = f.held != nil && !slices.ContainsFunc(f.views, func(v *view) bool {
		if v.has == nil || v.neighbour.foreign || s.stuck(v.neighbour) {
			return false
		}
		return v.sealed || (!f.repair.guided && v.has.DifferenceCardinality(f.held) > 0)
	})
	return s.lonely(f, false), starved
}

// lonely reports whether a file has too few neighbours. The hopeful count takes
// in the links that are still being dialled.
func (s *Swarm) lonely(f *file, hopeful bool) bool {
	var dialled, all []wire.Addr
	for _, v := range f.views {
		n := v.neighbour
		counts := v.has != nil || (hopeful && !n.heard)
		if !counts || n.foreign || s.stuck(n) || slices.Contains(all, n.link.Peer()) {
			continue
		}
		if all = append(all, n.link.Peer()); n.outbound {
			dialled = append(dialled, n.link.Peer())
		}
	}
	return (len(dialled) < minDialled && len(all) < enough) || (len(all) < plenty && f.behind())
}

// behind reports whether most neighbours are well ahead. Either this node's link
// is full, and more neighbours cost little, or theirs are, and more will help.
func (f *file) behind() bool {
	ahead := 0
	for _, v := range f.views {
		if f.held != nil && v.has != nil && v.has.DifferenceCardinality(f.held) >= wellAhead {
			ahead++
		}
	}
	return 2*ahead > len(f.views)
}

// widen opens another link to a neighbour that has much to give, while there are
// few others. A link is served by one core at each end, so one that runs at
// anything like a core's speed is worth repeating further.
func (s *Swarm) widen(v *view) {
	const coreRate = 150e6 // bytes a second
	f, few := v.file, minDialled
	if pace := v.neighbour.pace; pace > 0 && pace < 1/coreRate {
		few = enough
	}
	if len(s.neighbours) < few && v.has != nil && !v.neighbour.foreign && f.wants() && f.held != nil &&
		v.has.DifferenceCardinality(f.held) >= 2*wellAhead {
		s.dial(v.neighbour.link.Peer(), s.Site)
	}
}

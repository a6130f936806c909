package swarm

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Meet connects to the peers that the coordinator has named for a file.
func (s *Swarm) Meet(m *wire.Introduce) {
	f := s.files[m.Key]
	if f == nil || !f.wants() {
		return
	}
	if m.Gateway {
		f.release.owner = f.release.owner || m.Owner
		s.appoint(f.release)
	}
	for _, addr := range m.Partners[:min(len(m.Partners), plenty)] {
		s.connect(f, addr, true)
	}
	for _, addr := range m.Outside[:min(len(m.Outside), enough)] {
		if n := s.connect(f, addr, s.lonely(f, true, true)); n != nil {
			n.outside = true
		}
	}
	for _, addr := range m.Peers[:min(len(m.Peers), enough)] {
		if m.Rescue {
			s.await(f, addr)
			s.approach(f, addr)
		} else {
			s.connect(f, addr, s.lonely(f, false, true))
		}
	}
}

// connect starts to trade a file with a peer, if it is a neighbour or may be dialled. It returns the neighbour, or nil.
func (s *Swarm) connect(f *file, addr wire.Addr, mayDial bool) *neighbour {
	n := s.neighbourAt(addr, s.Site)
	switch {
	case n == nil && mayDial:
		return s.dial(addr, s.Site)
	case n != nil && n.view(f.key) == nil:
		s.offer(s.addView(n, f), true)
	}
	return n
}

// approach starts to trade a file with a rescuer: a peer known to have pieces that no neighbour has. It is asked however
// many neighbours the file has, and even if it has been asked before.
func (s *Swarm) approach(f *file, addr wire.Addr) {
	if n := s.neighbourAt(addr, s.Site); n != nil && s.keepForRescue(n) && n.view(f.key) != nil {
		s.offer(n.view(f.key), true)
	} else {
		s.connect(f, addr, true)
	}
}

// keepForRescue reports whether an existing link to a rescuer is still worth using. It drops a link that has stayed
// silent since the last rescue, so that a new one is dialled: after a partition has healed, TCP's backoff can keep an
// old connection silent for as long as the partition lasted.
func (s *Swarm) keepForRescue(n *neighbour) bool {
	if n.rescueAskedAt.IsZero() {
		n.rescueAskedAt = s.now
	}
	if n.heard && s.now.Sub(n.rescueAskedAt) > stuckAfter && (len(n.requests) == 0 || s.stuck(n)) {
		s.drop(n)
		return false
	}
	return true
}

// TakeUrgent reports whether the coordinator should hear from the node at once. A large site's reports are seconds apart.
func (s *Swarm) TakeUrgent() (urgent bool) {
	urgent, s.urgent = s.urgent, false
	return urgent
}

// Needs is what the coordinator should know of a file's neighbours. The fields are as in wire.Holding.
type Needs struct{ Lonely, Starved, Gateway, Owner, First bool }

// Needs says what to ask the coordinator for. A file is lonely if it has too few neighbours, and starved if none of
// them has a piece that this node lacks.
func (s *Swarm) Needs(key source.Key) Needs {
	f := s.files[key]
	if f == nil || !f.wants() || (f.held != nil && f.held.All() && f.state != wire.Doubted) {
		return Needs{}
	}
	return Needs{
		Lonely:  s.lonely(f, false, false) || (f.gateway() && !s.leavesExports(f) && !s.rack.standsBy(f) && (s.lonely(f, true, false) || s.now.Sub(s.rack.mateLost) < linger)),
		Starved: f.held != nil && f.route() == nil && !s.sharing.paused(f) && !slices.ContainsFunc(f.views, s.supplies),
		Gateway: f.gateway(),
		Owner:   f.release.owner,
		First:   s.Rack != "" && !f.gateway() && f.began.Sub(f.release.began) < newFor,
	}
}

// supplies reports whether a neighbour has pieces of a file that this node lacks, and is fit to send them.
func (h *neighbourhood) supplies(v *view) bool {
	f := v.file
	n := v.neighbour
	if v.has == nil || f.held == nil || n.remote || n.slow || h.stuck(n) || v.barred() {
		return false
	}
	return v.sealed || (!f.repair.guided && v.has.DifferenceCardinality(f.held) > 0)
}

// lonely reports whether a file has too few neighbours outside the node's rack, or else inside. If hopeful is set,
// links that are still being dialled count too.
func (s *Swarm) lonely(f *file, outside, hopeful bool) bool {
	sharers := 1 // A gateway that has partners needs half as many outside, unless they stand by.
	var dialled, all []wire.Addr
	for _, v := range f.views {
		n := v.neighbour
		if outside && v.partner() && !s.rack.ownership.carries {
			sharers = 2
		}
		counts := n.outside == outside && (v.has != nil || (hopeful && !n.heard))
		if !counts || n.remote || n.slow || s.stuck(n) || slices.Contains(all, n.link.Peer()) {
			continue
		}
		all = append(all, n.link.Peer())
		if n.outbound {
			dialled = append(dialled, n.link.Peer())
		}
	}
	few := (len(dialled) < minDialled/sharers && len(all) < enough/sharers) ||
		(len(all) < plenty/sharers && s.undersupplied && f.route() == nil && !s.sharing.paused(f) && outside == f.gateway())
	return few && len(f.views) < maxNeighbours/2 // In a site that is slow throughout, the search must end.
}

// addConnections opens more links to the neighbours that have many pieces to give, if the download is so fast that the
// CPU may be the limit. One core decrypts, hashes and stores all that comes over a link, so more links are the way to
// use more cores.
func (s *Swarm) addConnections() {
	s.down.intake = 0
	for _, n := range s.neighbours {
		if len(n.requests) > 0 && !n.remote {
			s.down.intake += n.rate
		}
	}
	wanted := min(int(s.down.intake/coreRate)+1, maxConnections)
	links, planned := 0, s.planned()
	for _, n := range s.neighbours { // Links may linger from the last release, and under a plan only the parents' are used.
		if slices.ContainsFunc(n.views, func(v *view) bool { return v.file.wants() && !v.leftToPlan() }) || followed(planned, n).Stripes != 0 {
			links++
		}
	}
	if links >= wanted {
		return
	}
	rich := slices.DeleteFunc(slices.Clone(s.neighbours), func(n *neighbour) bool {
		return !s.healthy(n) || len(n.requests) == 0 || !slices.ContainsFunc(n.views, func(v *view) bool {
			f := v.file
			return v.has != nil && f.wants() && f.held != nil && v.has.DifferenceCardinality(f.held) >= 2*wellAhead
		})
	})
	for i := range min(wanted-links, maxNewConnections*len(rich)) {
		s.dial(rich[i%len(rich)].link.Peer(), s.Site)
	}
	if len(rich) > 0 {
		s.shareVerdict() // A holder may leave the new links idle until it has that.
	}
}

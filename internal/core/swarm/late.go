package swarm

import (
	"cmp"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A receiver never judges a neighbour's uplink. It moves a transfer when an idle neighbour
// would be much quicker. If its own link is the limit, the new supplier turns out no faster, and the moves end.

// canJudge reports whether a neighbour owes data for a request that it has received, as far as this node can tell.
func (d *downlink) canJudge(n *neighbour) bool {
	return len(n.requests) > 0 && (n.progress > n.startedFrom || n.slow || !d.up.clogged())
}

// moveLateTransfers cancels a neighbour's requests for the pieces that another would bring much sooner. The next
// request for such a piece resumes it, so only what is in flight at that moment is lost.
func (s *Swarm) moveLateTransfers(n *neighbour) {
	if !s.down.canJudge(n) {
		return
	}
	// Nothing from another site is worth waiting for once a neighbour in this one has it.
	hopeless := n.remote || s.stuck(n)
	waited := s.now.Sub(n.started)
	if !hopeless && waited < lateAfter+4*n.roundTrip {
		return
	}
	rate := float64(n.progress-n.startedFrom+wire.MinData) / max(waited, lateAfter).Seconds()
	better := func(other *neighbour) bool {
		idle := len(other.requests) == 0 && other.waitingSince.IsZero() && !other.slow
		quicker := idle && (n.slow || cmp.Or(other.rate, s.down.usualFor(other)) > lateFactor*rate)
		return s.healthy(other) && s.hasRoomFor(other) && (hopeless || quicker)
	}
	for _, r := range n.requests {
		// If others have that piece by now, the neighbour is probably sending one that nobody has in its place.
		if r.orAny && !hopeless && !n.slow && !r.file.nearlyWhole() && n.hasSealed(r.file) {
			continue
		}
		elsewhere := slices.ContainsFunc(r.file.views, func(v *view) bool {
			return v.has != nil && v.has.Test(uint(r.piece)) && !v.barred() && better(v.neighbour)
		})
		if elsewhere && !r.cancelled && !r.file.repair.guided && (hopeless || r.route == nil || r.file.route() == nil) {
			s.withdraw(n, r)
			s.deprioritise(n)
		}
	}
}

func (n *neighbour) hasSealed(f *file) bool {
	v := n.view(f.key)
	return v != nil && v.sealed
}

// deprioritise stops asking a neighbour, for a while, for pieces that other neighbours have.
func (h *neighbourhood) deprioritise(n *neighbour) {
	if n.deprioritised.IsZero() {
		n.invalidatePicks()
	}
	n.deprioritised = h.now.Add(deprioritiseTime)
}

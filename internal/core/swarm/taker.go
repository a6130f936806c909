package swarm

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/core/swarm/pick"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file has an asker's side of a lot; see lots.go.

// askAllotted lets a holder send the next piece of its part of a lot, for which others wait too. It reports whether it did.
func (s *Swarm) askAllotted(n *neighbour) bool {
	v := n.suggested
	if !n.allotted || v == nil || n.view(v.file.key) != v || !v.wanted() || !v.sealed {
		return false
	}
	if s.sharing.holdsRequest(v.file) || v.file.repair.guided || v.useless >= maxUseless {
		return false
	}
	choice, ok := s.pickAllotted(v)
	if ok {
		v.tell()
		n.waitingSince = time.Time{}
		s.ask(n, &request{file: v.file, piece: choice.Piece, allotted: true}, true)
	}
	return ok
}

// pickAllotted is pick for a request whose piece the holder will replace. That is one which nobody else has been sent, so the gateways
// of a rack need not agree on it.
func (s *Swarm) pickAllotted(v *view) (pick.Choice, bool) {
	f := v.file
	if !v.neighbour.outside {
		return s.pick(v)
	}
	if f.held == nil || v.barred() || f.state != wire.Partial || v.leftToPlan() || s.rack.leavesImportsToMates(f) || s.rack.standsBy(f) {
		return pick.Choice{}, false
	}
	return s.picker.pickExcept(v, s.rack.covered(f))
}

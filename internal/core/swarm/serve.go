package swarm

import (
	"github.com/kettle-swarm/kettle/internal/wire"
)

// serve answers a request. Where it may, it sends a piece that is nowhere else
// rather than repeat one, so a lone holder's link is never spent twice over.
func (s *Swarm) serve(n *neighbour, m *wire.Request) {
	f, piece := s.files[m.Key], uint(m.Index)
	if f == nil || f.held == nil || !f.held.Test(piece) {
		n.link.Send(&wire.Refuse{ID: m.ID})
		return
	}
	if m.OrAny && !f.unsent.Test(piece) && f.unsent.Any() {
		for _, v := range f.views {
			if v.has != nil && !v.neighbour.foreign {
				f.unsent.InPlaceDifference(v.has)
			}
		}
		if other, ok := f.unsent.NextSet(0); ok {
			piece = other
		}
	}
	if !n.foreign {
		f.unsent.Clear(piece)
	}
	n.traded = s.now
	s.Host.Upload(n.link, m.ID, m.Key, int(piece))
}

package swarm

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// layerPause spaces the requests for a layer.
const layerPause = time.Second

// repair is the way back from a wrong digest: take a sealed neighbour's piece
// hashes, drop the pieces that differ, and get those from the same guide. It is not
// trusted: the digest is checked again afterwards, and if it is still wrong, nobody
// else can be to blame.
type repair struct {
	guide  wire.Link // whose layer was last asked for
	asked  time.Time
	guided bool // its layer has been adopted
}

func (s *Swarm) pursueRepair(f *file) {
	r := &f.repair
	if f.state != wire.Doubted && !r.guided {
		return
	}
	guides := slices.DeleteFunc(slices.Clone(f.views), func(v *view) bool { return !v.sealed || !v.wanted() })
	switch {
	case r.guided && !slices.ContainsFunc(guides, func(v *view) bool { return v.neighbour.link == r.guide }):
		r.guided = false
		f.invalidatePicks()
	case len(guides) > 0 && !r.guided && s.now.Sub(r.asked) > layerPause:
		n := guides[s.Rand.IntN(len(guides))].neighbour
		r.guide, r.asked, n.owesLayer = n.link, s.now, true
		r.guide.Send(&wire.Layer{Key: f.key})
		s.await(f, r.guide.Peer(), r.guide.Site())
	}
}

func (s *Swarm) hearLayer(n *neighbour, m *wire.Layer) {
	n.owesLayer = n.owesLayer && len(m.Hashes) == 0
	f := s.files[m.Key]
	switch {
	case f == nil:
	case len(m.Hashes) == 0 && f.state == wire.Sealed:
		s.Host.SendLayer(n.link, f.key)
	case len(m.Hashes) > 0 && f.state == wire.Doubted && f.repair.guide == n.link && !f.repair.guided:
		f.repair.guided = true
		s.Host.Adopt(f.key, m.Hashes)
	}
}

// reviewRepair takes the verdict on a file that was under repair.
func (s *Swarm) reviewRepair(f *file) {
	if f.state == wire.Partial {
		return
	}
	if f.state == wire.Doubted && f.repair.guided {
		s.strike(f.repair.guide.Peer(), f.key)
	}
	f.repair.guided = false
	s.pursueRepair(f)
}

package swarm

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// layerPause is the least time between two requests for a file's piece hashes (its layer).
const layerPause = time.Second

// repair is the state of mending a file that has every piece but the wrong digest. The node asks a neighbour with a
// sealed copy, the guide, for its piece hashes. It drops the pieces that differ, and downloads them again from the
// guide alone. The guide is not trusted: the digest is checked again afterwards, and if it is still wrong, the guide
// gets a strike.
type repair struct {
	guide  wire.Link // the neighbour that was last asked for its piece hashes
	asked  time.Time
	guided bool // its hashes have arrived, and the pieces that differ are being replaced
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
		r.guide = n.link
		r.asked = s.now
		n.owesLayer = true
		r.guide.Send(&wire.Layer{Key: f.key})
		if !n.remote {
			s.await(f, r.guide.Peer())
		}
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

// reviewRepair ends a repair once the file's digest has been checked again, and starts another if it is still wrong.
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

package swarm

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// layerPause is the least time between two requests for a file's piece hashes (its layer).
const layerPause = time.Second

// repair is the state of mending a file that has every piece but the wrong digest. The node asks a neighbour with a
// sealed copy, the guide, for its piece hashes. It drops the pieces that differ, and downloads them again from the
// guide alone. The guide is not trusted: the digest is checked again afterwards, and if it is still wrong, the guide
// gets a strike. A guide in another site needs a lease, which may allow only its hashes to be taken.
type repair struct {
	guide  wire.Link // the neighbour that was last asked for its piece hashes
	asked  time.Time
	guided bool // its hashes have arrived, and the pieces that differ are being replaced
	// hashesOnly is set if the guide may supply no pieces. Its hashes are then kept in layer.
	hashesOnly bool
	layer      []manifest.Hash
}

// TakeLayer returns, once, the piece hashes that another site has given for a doubted file, or nil.
func (s *Swarm) TakeLayer(key source.Key) (layer []manifest.Hash) {
	if f := s.files[key]; f != nil {
		layer, f.repair.layer = f.repair.layer, nil
	}
	return layer
}

func (s *Swarm) pursueRepair(f *file) {
	r := &f.repair
	if f.state != wire.Doubted && !r.guided {
		return
	}
	guides := slices.DeleteFunc(slices.Clone(f.views), func(v *view) bool {
		return !v.sealed || !v.wanted() || (v.neighbour.remote && !r.guided && s.auditWith(v.neighbour, f.key) == nil)
	})
	switch {
	case r.guided && !slices.ContainsFunc(guides, func(v *view) bool { return v.neighbour.link == r.guide }):
		r.guided = false
		f.invalidatePicks()
	case len(guides) > 0 && !r.guided && s.now.Sub(r.asked) > layerPause:
		n := guides[s.Rand.IntN(len(guides))].neighbour
		r.guide = n.link
		r.asked = s.now
		r.hashesOnly = n.remote && s.auditWith(n, f.key).HashesOnly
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
	case len(m.Hashes) == 0 || f.state != wire.Doubted || f.repair.guide != n.link || f.repair.guided:
	case f.repair.hashesOnly:
		f.repair.layer = m.Hashes
		if job := s.auditWith(n, f.key); job != nil && job.HashesOnly {
			job.asked, job.bytes = true, int64(len(m.Hashes)*len(manifest.Hash{}))
		}
	default:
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
	if f.state == wire.Sealed {
		f.repair.layer = nil
	}
	f.repair.guided = false
	s.pursueRepair(f)
}

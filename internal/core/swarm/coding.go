package swarm

import "github.com/kettle-swarm/kettle/internal/wire"

// Pieces may be sent compressed, or as deltas against a base: a file that both ends store. The host does the coding,
// and the swarm knows only when to allow it and what it saved. It is always allowed between sites. Inside a site it is
// allowed for files of which the node may have an earlier version.

// Saving is what coding did for some pieces.
type Saving struct {
	// Bytes is how many were kept off the link.
	Bytes int64
	// Delta is set if any came as differences from a base.
	Delta bool
}

// Add adds another saving.
func (s *Saving) Add(other Saving) {
	s.Bytes += other.Bytes
	s.Delta = s.Delta || other.Delta
}

// allowCoding tells a neighbour, where that is allowed, that it may answer the next request with a coded piece. It is
// not used for imports, which always allow it.
func (s *Swarm) allowCoding(n *neighbour, f *file) {
	// Once a neighbour may send coded pieces, it must be told again for every file. What it was told for one file may
	// name bases that must not be used for another.
	n.codes = n.codes || n.remote || f.hasBase
	if n.codes {
		s.Host.AcceptCoded(n.link, f.key)
	}
}

// Saved says how many bytes coding saved on the piece that answers a request. Call it before Arrived.
func (s *Swarm) Saved(link wire.Link, id uint32, saving Saving) {
	n := s.neighbourOn(link)
	if n == nil {
		return
	}
	if r := n.request(id); r != nil && r.job != nil {
		r.job.saving.Add(saving)
	} else if r != nil {
		n.saved = min(float64(saving.Bytes)/float64(r.bytes), 1)
	}
}

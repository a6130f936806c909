package swarm

import "github.com/kettle-swarm/kettle/internal/wire"

// Pieces may be sent coded, or as deltas against a file that both ends store. The host does that, and the swarm
// knows only when to allow it and what it saved. It is allowed between sites, and inside one for the files of
// which the node may have an earlier version.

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

// allowCoding comes before a request that belongs to no import.
func (s *Swarm) allowCoding(n *neighbour, f *file) {
	// Once a neighbour codes, the terms are settled for every file: those of another may name bases
	// that this one must not use.
	n.codes = n.codes || n.foreign || f.hasBase
	if n.codes {
		s.Host.AcceptCoded(n.link, f.key)
	}
}

// Saved says what coding did for the piece that answers a request. It comes before Arrived.
func (s *Swarm) Saved(link wire.Link, id uint32, saving Saving) {
	n := s.neighbourOn(link)
	if n == nil {
		return
	}
	switch r := n.request(id); {
	case r == nil:
	case r.job != nil:
		r.job.saving.Add(saving)
	case !n.foreign && saving.Bytes > r.bytes/4: // Less is within the error of an estimate.
		r.shrank = true
		s.down.inflated = true
	}
}

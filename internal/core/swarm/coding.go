package swarm

import "github.com/kettle-swarm/kettle/internal/wire"

// Pieces may be sent compressed, or as deltas against a base: a file that both ends store. The host does the coding,
// and the swarm knows only what it saved.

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

// sendsDeltas reports whether coding kept most of a neighbour's last piece off the link, as only a delta does.
func (n *neighbour) sendsDeltas() bool { return n.saved > 0.75 && !n.remote }

package listings

import (
	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
)

// Owns reports whether this node knows that the readers of a source may have a file. A peer asks that before it gives
// them ranges of this node's copy. It waits while the node is behind.
func (s *Service) Owns(owner ledger.Owner, key source.Key) bool {
	s.gate.ledger.Vigil.Wait()
	return s.gate.owns(owner, key)
}

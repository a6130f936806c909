package node

import "github.com/kettle-swarm/kettle/internal/storage"

// Sealed returns the record of a file that is sealed on this node and matches.
func (n *Node) Sealed(match func(storage.Record) bool) (storage.Record, bool) {
	for _, r := range n.store.Inventory() {
		if r.Sealed && match(r) {
			return r, true
		}
	}
	return storage.Record{}, false
}

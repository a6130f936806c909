package node

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// OwnPart is [listings.Service.OwnPart] for an addition that was made on this machine. It has no files for anybody but its
// adder and the operator.
func (n *Node) OwnPart(id manifest.Hash, by inventory.Caller) (_ source.Listing, own map[source.Key]bool) {
	additions, _ := n.collector.Additions() // The caller then gets the origin's refusal.
	for _, r := range additions {
		if slices.ContainsFunc(r.Additions, func(a inventory.Addition) bool { return (a.ID == id || r.ID == id) && (by.Operator || a.UID == by.UID) }) {
			return n.listings.OwnPart(id)
		}
	}
	return source.Listing{}, nil
}

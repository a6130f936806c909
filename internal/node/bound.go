package node

import (
	"context"
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// A publish may fail after its keepers have taken their copies. So until a tag is bound those are closed, as the publisher's files are, and
// their list is in no catalog.

// isBound reports whether some tag has exactly the files of a listing.
func (n *Node) isBound(listing source.Listing) bool {
	return slices.ContainsFunc(n.names.Titles(listing.Sum()), func(t inventory.Title) bool { return len(t.Revisions) > 0 })
}

// openBound opens the copies that this node keeps as their tags are bound, until ctx ends.
func (n *Node) openBound(ctx context.Context) {
	for {
		changed := n.names.Read(func(*registry.Table) {})
		kept, _ := n.names.Kept() // They are delivered all the same, which opens them.
		for _, r := range kept {
			if keys := slices.Collect(maps.Keys(r.Paths)); slices.ContainsFunc(keys, n.listings.Openable) && n.names.Published(r.ID) {
				n.listings.OpenImported(keys)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

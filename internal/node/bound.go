package node

import (
	"context"
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// A publish may fail after its keepers have taken their copies. So those are closed, as the publisher's files are, until a tag is bound.

// closeUntilBound is called before a keeper takes its copy of some files, and what it returns afterwards.
func (n *Node) closeUntilBound(files []source.Entry) (after func()) {
	bound := func() bool {
		return slices.ContainsFunc(n.names.Titles(source.Listing{Files: files}.Sum()), func(t inventory.Title) bool { return len(t.Revisions) > 0 })
	}
	if !bound() {
		n.listings.ExpectImported(source.Keys(files))
	}
	return func() {
		if bound() {
			n.listings.OpenImported(source.Keys(files))
		}
	}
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

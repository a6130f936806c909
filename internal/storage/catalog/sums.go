package catalog

import (
	"iter"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// WithSums is All for the listings whose [source.Listing.Sum] accept chooses. Accept may call the catalog.
func (c *Catalog) WithSums(accept func(manifest.Hash) bool) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for _, found := range c.everything() {
			c.mu.Lock()
			sum := c.groups[found.at.group][found.at].sum
			c.mu.Unlock()
			if !accept(sum) {
				continue
			}
			if item, ok := c.item(found.at); ok && !yield(item) {
				return
			}
		}
	}
}

package catalog

import (
	"iter"
	"time"
)

// Restricted yields the listings that are [source.Listing.Restricted]. It reads none that has a name.
func (c *Catalog) Restricted() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		c.mu.Lock()
		found := rank(c.group(unnamedGroup), func(s summary) (time.Time, bool) { return s.taken, s.private })
		c.mu.Unlock()
		for _, m := range found {
			if item, ok := c.item(m.at); ok && item.Restricted() && !yield(item) {
				return
			}
		}
	}
}

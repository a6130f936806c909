package catalog

import "github.com/kettle-swarm/kettle/internal/source"

// Repository says that a name at the hub has stood for some repository.
type Repository struct {
	Name string
	// ID and Identified are [source.Listing.Repository] and [source.Listing.Identified].
	ID         source.Owner
	Identified bool
}

// Repositories returns those of all the hub's listings. Only the first call reads the disk.
func (c *Catalog) Repositories() map[Repository]bool {
	c.readGroups()
	c.mu.Lock()
	defer c.mu.Unlock()
	all := map[Repository]bool{}
	for _, group := range c.groups {
		for _, s := range group {
			all[s.repository] = true
		}
	}
	delete(all, Repository{})
	return all
}

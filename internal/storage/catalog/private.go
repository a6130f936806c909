package catalog

import "github.com/kettle-swarm/kettle/internal/source"

// MakePrivate makes a listing that All yielded private, until a newer listing says otherwise.
func (c *Catalog) MakePrivate(item Item) error {
	closed := item.record
	closed.Listing.Private = true
	if err := c.save(source.Target{}, closed); err != nil || closed.address() == item.at {
		return err
	}
	return c.Forget(item) // A listing that came by its identifier is filed by its privacy too.
}

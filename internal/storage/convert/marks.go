package convert

import (
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
)

// markAdditions marks the listings of format 1, which did not say what was added. One with no origin that has never been
// published can only be an addition's.
func markAdditions(f Folder) error {
	names, err := readNames(f)
	if err != nil {
		return err
	}
	listings, err := catalog.Open(filepath.Join(f.Data, "catalog"))
	if err != nil {
		return err
	}
	for item := range listings.All() {
		if item.Origin() == source.NoOrigin && len(names.Listing(item.Sum())) == 0 {
			if err := listings.MarkAdded(item); err != nil {
				return err
			}
		}
	}
	return nil
}

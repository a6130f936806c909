package convert

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/source"
)

// markAdditions marks the listings of format 1, which did not say what was added. Any with no origin may be an addition's, even
// if it has been published.
func markAdditions(f Folder) error {
	if f.Store.ConvertFrom() > 1 {
		if !f.Store.FormatGuessed() {
			return nil
		}
		if _, err := f.FS.Stat(filepath.Join(f.Data, "marks")); !errors.Is(err, fs.ErrNotExist) { // Format 1 had none.
			return err
		}
	}
	listings, err := openCatalog(f)
	if err != nil {
		return err
	}
	for item := range listings.All() {
		if item.Origin() == source.NoOrigin {
			if err := listings.MarkAdded(item); err != nil {
				return err
			}
		}
	}
	return checkRead(listings)
}

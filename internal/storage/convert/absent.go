package convert

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// OpenStore opens the store of a data folder of any format.
func OpenStore(disk vfs.FS, data string) (*storage.Store, error) {
	if err := checkStore(disk, data); err != nil {
		return nil, err
	}
	return storage.Open(disk, filepath.Join(data, "store"))
}

// checkStore refuses a folder with additions that have yet to be converted, if its store is not there.
// The store has the folder's format, so the rest would pass for converted, and the only record of each addition would be swept away.
func checkStore(disk vfs.FS, data string) error {
	absent := func(name string) bool {
		_, err := os.Stat(filepath.Join(data, name))
		return errors.Is(err, fs.ErrNotExist)
	}
	later := !absent("kept") || !absent("birthmark") || !absent("machine") // Formats 1 and 2 had none of these.
	if later || !absent("store/content") || absent("catalog") {
		return nil
	}
	listings, err := catalog.Open(disk, filepath.Join(data, "catalog"))
	if err != nil {
		return err
	}
	first := absent("marks") // Format 1 did not say what was added.
	for item := range listings.All() {
		if item.Added() || first && item.Origin() == source.NoOrigin {
			return errcode.New(errcode.Disk, "%[1]s lists additions of an earlier release, but %[1]s/store is empty; "+
				"mount or restore that, or if it is lost for good, delete %[1]s/catalog", data)
		}
	}
	return nil
}

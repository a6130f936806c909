package record

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// MakeFolder makes sure that a private folder for records exists, and is durable. The folder above it must exist.
func MakeFolder(fsys vfs.FS, dir string) error {
	if err := fsys.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return vfs.Problem(err)
	}
	return vfs.Problem(fsys.SyncDir(filepath.Dir(dir)))
}

// Names returns the names of the records in a folder, sorted. A folder that does not exist has none.
//
// A set whose members must be removable on a full disk is best kept like this, with one record for each.
func Names(fsys vfs.FS, dir string) ([]string, error) {
	entries, err := fsys.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if !strings.HasSuffix(entry, draftSuffix) {
			names = append(names, strings.TrimSuffix(entry, copySuffix))
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

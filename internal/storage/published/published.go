// Package published checks the list of files of a published release, and has the mark of a drained node: an empty file,
// names/drained, which says that the node is being retired and must take on no release.
package published

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const drainedName = "drained"

// Folder is the folder "names" in a data folder. It is made by the first write. Writes must not overlap.
type Folder struct{ path string }

// In returns the folder within a data folder.
func In(data string) *Folder { return &Folder{path: filepath.Join(data, "names")} }

// Describes reports whether files are exactly those of a binding. They may have come from anyone.
func Describes(files []source.Entry, b wire.Binding) bool {
	listing := source.Listing{Files: files}
	return listing.Sum() == b.Sum && listing.Match(b.ID) == source.Proven && source.CheckPaths(files) == nil
}

// Drained reports whether the node is being retired.
func (f *Folder) Drained() (bool, error) {
	_, err := os.Stat(filepath.Join(f.path, drainedName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, vfs.Problem(err)
}

// SetDrained durably records whether the node is being retired.
func (f *Folder) SetDrained(drained bool) error {
	if err := record.MakeFolder(vfs.OS{}, f.path); err != nil {
		return err
	}
	path := filepath.Join(f.path, drainedName)
	var err error
	if drained {
		err = os.WriteFile(path, nil, 0o600) // An empty file fits on a full disk.
	} else {
		err = os.RemoveAll(path)
	}
	return vfs.Problem(cmp.Or(err, vfs.OS{}.SyncDir(f.path)))
}

// Package published is what a keeper has on its disk beside the files and the table of names:
//
//	kept/KEY      a release that the node has promised to keep: its binding and its files
//	drained       an empty file, if the node is being retired and must take on no release
//
// Damage to a file in kept/ stops all eviction until it has been mended from another node.
package published

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	keptName    = "kept"
	drainedName = "drained"
)

// Folder is the folder "names" in a data folder. It is made by the first write. Writes must not overlap.
type Folder struct{ path string }

// Promise is a release that a node keeps.
type Promise struct {
	Binding wire.Binding   `json:"binding"`
	Files   []source.Entry `json:"files"`
}

// In returns the folder within a data folder.
func In(data string) *Folder { return &Folder{path: filepath.Join(data, "names")} }

// Describes reports whether files are exactly those of a binding. They may have come from anyone.
func Describes(files []source.Entry, b wire.Binding) bool {
	listing := source.Listing{Files: files}
	return listing.Sum() == b.Sum && listing.Match(b.ID) == source.Proven && source.CheckPaths(files) == nil
}

// Promises returns what the node keeps, by key. One that is damaged is zero.
func (f *Folder) Promises() (map[uint64]Promise, error) {
	names, err := record.Names(vfs.OS{}, filepath.Join(f.path, keptName))
	if err != nil {
		return nil, vfs.Problem(err)
	}
	promises := map[uint64]Promise{}
	for _, name := range names {
		if key, err := strconv.ParseUint(name, 16, 64); err == nil {
			promises[key] = f.ReadPromise(key)
		}
	}
	return promises, nil
}

// ReadPromise returns a promise, or zero if it is damaged or cannot be read just now.
func (f *Folder) ReadPromise(key uint64) Promise {
	p, _ := f.promise(key).Load()
	return p
}

// PromisePath returns where a promise is kept.
func (f *Folder) PromisePath(key uint64) string {
	return filepath.Join(f.path, keptName, fmt.Sprintf("%016x", key))
}

func (f *Folder) promise(key uint64) record.File[Promise] {
	return record.At[Promise](vfs.OS{}, f.PromisePath(key))
}

// Promise durably records that the node keeps a release.
func (f *Folder) Promise(key uint64, p Promise) error {
	if err := cmp.Or(record.MakeFolder(vfs.OS{}, f.path), record.MakeFolder(vfs.OS{}, filepath.Join(f.path, keptName))); err != nil {
		return err
	}
	return f.promise(key).Save(p)
}

// Retract undoes Promise.
func (f *Folder) Retract(key uint64) error { return f.promise(key).Remove() }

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

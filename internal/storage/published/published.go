// Package published is what a keeper has on its disk beside the files and the table of names:
//
//	kept/KEY      a release that the node has promised to keep: its binding and its files
//	proposed/KEY  the same for a release whose tag is about to be bound
//	drained       an empty file, if the node is being retired and must take on no release
//
// Damage to a file in kept/ stops all eviction until it has been mended from another node.
package published

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	keptName     = "kept"
	proposedName = "proposed"
	drainedName  = "drained"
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
func (f *Folder) Promises() (map[uint64]Promise, error) { return loadAll[Promise](f, keptName) }

func loadAll[T any](f *Folder, kind string) (map[uint64]T, error) {
	names, err := record.Names(vfs.OS{}, filepath.Join(f.path, kind))
	if err != nil {
		return nil, vfs.Problem(err)
	}
	all := map[uint64]T{}
	for _, name := range names {
		if key, err := strconv.ParseUint(name, 16, 64); err == nil {
			all[key], _ = record.At[T](vfs.OS{}, f.pathOf(kind, key)).Load()
		}
	}
	return all, nil
}

func save[T any](f *Folder, kind string, key uint64, value T) error {
	if err := cmp.Or(record.MakeFolder(vfs.OS{}, f.path), record.MakeFolder(vfs.OS{}, filepath.Join(f.path, kind))); err != nil {
		return err
	}
	return record.At[T](vfs.OS{}, f.pathOf(kind, key)).Save(value)
}

func (f *Folder) pathOf(kind string, key uint64) string {
	return filepath.Join(f.path, kind, fmt.Sprintf("%016x", key))
}

// Probe reads the start of a promise from the disk itself. A missing or empty file, or a lack of descriptors, says nothing against that.
func (f *Folder) Probe(disk vfs.FS, key uint64) error {
	file, err := disk.Open(f.PromisePath(key), vfs.Read)
	if err == nil {
		defer file.Close()
		file.Evict()
		_, err = file.ReadAt(make([]byte, 1), 0)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return nil
	}
	return err
}

// ReadPromise returns a promise, or zero if it is damaged or cannot be read just now.
func (f *Folder) ReadPromise(key uint64) Promise {
	p, _ := f.promise(key).Load()
	return p
}

// PromisePath returns where a promise is kept.
func (f *Folder) PromisePath(key uint64) string { return f.pathOf(keptName, key) }

func (f *Folder) promise(key uint64) record.File[Promise] {
	return record.At[Promise](vfs.OS{}, f.PromisePath(key))
}

// Promise durably records that the node keeps a release.
func (f *Folder) Promise(key uint64, p Promise) error { return save(f, keptName, key, p) }

// Retract undoes Promise.
func (f *Folder) Retract(key uint64) error { return f.remove(keptName, key) }

func (f *Folder) remove(kind string, key uint64) error {
	if _, err := os.Stat(filepath.Join(f.path, kind)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return record.At[any](vfs.OS{}, f.pathOf(kind, key)).Remove()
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

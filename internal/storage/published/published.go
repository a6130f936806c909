// Package published is what a node has on its disk about published names:
//
//	bindings      every binding that the node has heard of, as a log with one on each line
//	kept/KEY      a release that the node has promised to keep: its binding and its files
//	drained       an empty file, if the node is being retired and must take on no release
//
// Other nodes have the bindings too, so damaged ones are dropped. Damage to a file in kept/ is reported as an error.
package published

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	logName     = "bindings"
	keptName    = "kept"
	drainedName = "drained"
)

// Folder is the folder "names" in a data folder. It is made by the first write. It is safe for concurrent use.
type Folder struct {
	path    string
	writing sync.Mutex
}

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

// Bindings returns the sound lines of the log.
func (f *Folder) Bindings() (bindings []wire.Binding, _ error) {
	text, err := os.ReadFile(filepath.Join(f.path, logName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, vfs.Problem(err)
	}
	for line := range bytes.Lines(text) {
		if b, ok := vfs.DecodeLine[wire.Binding](line); ok {
			bindings = append(bindings, b)
		}
	}
	return bindings, nil
}

// Append durably adds bindings to the log.
func (f *Folder) Append(bindings []wire.Binding) error {
	text := []byte("\n") // It ends a line that a power cut has torn.
	for _, b := range bindings {
		text = append(text, vfs.EncodeLine(b)...)
	}
	return f.change("", func(dir string) error {
		log, err := os.OpenFile(filepath.Join(dir, logName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		_, err = log.Write(text)
		return errors.Join(err, log.Sync(), log.Close())
	})
}

// Promises returns what the node keeps, by key. One that is damaged is zero.
func (f *Folder) Promises() (map[uint64]Promise, error) {
	entries, err := os.ReadDir(filepath.Join(f.path, keptName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, vfs.Problem(err)
	}
	promises := map[uint64]Promise{}
	for _, e := range entries {
		if key, err := strconv.ParseUint(e.Name(), 16, 64); err == nil {
			promises[key] = f.ReadPromise(key)
		}
	}
	return promises, nil
}

// ReadPromise returns a promise, or zero if it is damaged or cannot be read just now.
func (f *Folder) ReadPromise(key uint64) Promise {
	text, _ := os.ReadFile(f.PromisePath(key))
	p, _ := vfs.DecodeLine[Promise](text)
	return p
}

// PromisePath returns where a promise is kept.
func (f *Folder) PromisePath(key uint64) string {
	return filepath.Join(f.path, keptName, fmt.Sprintf("%016x", key))
}

// Promise durably records that the node keeps a release.
func (f *Folder) Promise(key uint64, p Promise) error {
	return f.change(keptName, func(dir string) error {
		return vfs.Replace(f.PromisePath(key), filepath.Join(dir, "draft"), vfs.EncodeLine(p))
	})
}

// Retract undoes Promise.
func (f *Folder) Retract(key uint64) error {
	return f.change(keptName, func(string) error { return os.RemoveAll(f.PromisePath(key)) })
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
	return f.change("", func(dir string) error {
		if drained {
			return os.WriteFile(filepath.Join(dir, drainedName), nil, 0o600)
		}
		return os.RemoveAll(filepath.Join(dir, drainedName))
	})
}

// change makes a subfolder, calls edit, and syncs every folder that leads there.
func (f *Folder) change(subfolder string, edit func(dir string) error) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	dir := filepath.Join(f.path, subfolder)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return vfs.Problem(err)
	}
	if err := edit(dir); err != nil {
		return vfs.Problem(err)
	}
	var disk vfs.OS
	return vfs.Problem(errors.Join(disk.SyncDir(dir), disk.SyncDir(f.path), disk.SyncDir(filepath.Dir(f.path))))
}

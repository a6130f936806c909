// Package kept is the table of what a node has been told to keep: its pins and its additions. Holds and published
// copies are kept too, but they end by rules of their own, and have their own records.
//
// The table cannot be learnt again, so each entry is on the disk twice. It is a record by itself, so that ending it
// needs no free space and damage costs no other.
package kept

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Folder is the table's name in a data folder.
const Folder = "kept"

// Entry is one reason to keep some files of one release.
type Entry struct {
	Reason inventory.Reason `json:"reason"`
	// UID is who made an addition. ByUser is set if that was not the operator.
	UID     int               `json:"uid,omitempty"`
	ByUser  bool              `json:"by_user,omitempty"`
	Release inventory.Release `json:"release"`
	// ID is the identifier that `kettle add` printed, for a release that has two.
	ID manifest.Hash `json:"id,omitzero"`
	// Files are exactly those that are kept. The release may list others.
	Files []source.Key `json:"files"`
	// Listings are those by which the release is pulled. The catalog may lose its own.
	Listings []catalog.Copy `json:"listings,omitempty"`
}

// Addition describes an entry that is an addition's.
func (e Entry) Addition() inventory.Addition {
	if e.Release.MayBeFile() {
		return inventory.Addition{UID: e.UID, ID: e.ID}
	}
	return inventory.Addition{UID: e.UID, ID: e.Release.ID}
}

// name is that of the entry's record. A later entry for the same reason, user, release and identifier replaces the earlier.
func (e Entry) name() string {
	identity := fmt.Appendf(nil, "%d %q %q", e.UID, e.Release.Name, e.Release.Version)
	if !e.ID.IsZero() {
		identity = append(identity, e.ID[:]...)
	}
	sum := sha256.Sum256(identity)
	return fmt.Sprintf("%s-%x", e.Reason, sum[:16])
}

// Replaces reports whether putting an entry would end another.
func (e Entry) Replaces(other Entry) bool { return e.name() == other.name() }

// Lost reports whether an entry stands for those whose records were damaged.
func (e Entry) Lost() bool { return e.Release.Lost() }

// StandIn returns the entry that stands for lost ones. It has every stored file, so that none is evicted before the
// operator has pinned or added again all that should stay.
func StandIn(stored []source.Key) Entry {
	lost := inventory.Release{Title: inventory.Title{Name: inventory.LostPins}, Paths: map[source.Key]string{}}
	for _, key := range stored {
		lost.Paths[key] = ""
	}
	return Entry{Reason: inventory.Pinned, Release: lost, Files: stored}
}

// Config is what a table needs of its node.
type Config struct {
	FS   vfs.FS
	Data string
	// Stored returns the keys of all stored files.
	Stored func() []source.Key
	// Changed is given the listings of all entries, whenever they change.
	Changed func([]catalog.Copy)
}

// Table is safe for concurrent use. Once it has been read, memory has the truth.
type Table struct {
	cfg Config
	dir string

	disk    sync.Mutex       // guards the records, and the fields up to view
	byName  map[string]Entry // nil until every record has been read
	damaged map[string]bool  // by name
	standIn Entry            // for the damaged records

	view    atomic.Pointer[view]
	trouble atomic.Pointer[errcode.Error] // of the last read or Mend
}

// view is the table at one moment. It never changes.
type view struct {
	entries []Entry
	keys    map[source.Key]bool
}

// Open reads the table in a data folder. If the disk fails that, each later call tries again.
func Open(cfg Config) *Table {
	t := &Table{cfg: cfg, dir: filepath.Join(cfg.Data, Folder)}
	_, _ = t.current()
	return t
}

// Entries returns all entries, which the caller must not change. While it fails, nothing may be removed.
func (t *Table) Entries() ([]Entry, error) {
	v, err := t.current()
	if err != nil {
		return nil, err
	}
	return v.entries, nil
}

// Known is Entries, but gives nothing where that would wait for the disk.
func (t *Table) Known() []Entry {
	if v := t.view.Load(); v != nil {
		return v.entries
	}
	return nil
}

// Has reports whether a file is kept. While the table cannot be read, any file may be.
func (t *Table) Has(key source.Key) bool {
	v, err := t.current()
	return err != nil || v.keys[key]
}

// Trouble says what is wrong with the table, or nothing. It does not wait for the disk.
func (t *Table) Trouble() string {
	if trouble := t.trouble.Load(); trouble != nil {
		return trouble.Message
	}
	if slices.ContainsFunc(t.Known(), Entry.Lost) {
		return "the record of a pin or an addition was damaged, so all that was stored then is kept; " +
			"pin or add again what `kettle ls` no longer marks, and then run `kettle unpin " + inventory.LostPins + "`"
	}
	return ""
}

// Put durably makes an entry.
func (t *Table) Put(e Entry) error {
	return t.change(func() error {
		name := e.name()
		err := record.MakeFolder(t.cfg.FS, t.dir)
		if err == nil {
			err = file[Entry](t, name).Save(e)
		}
		if _, replaces := t.byName[name]; err != nil && !replaces && !t.damaged[name] {
			_ = file[Entry](t, name).Remove() // One copy may have been written.
		}
		if err != nil {
			return err
		}
		t.byName[name] = e
		delete(t.damaged, name)
		return nil
	})
}

// Delete durably ends an entry. It works on a full disk.
func (t *Table) Delete(e Entry) error {
	return t.change(func() error {
		names := []string{e.name()}
		if e.Lost() {
			names = slices.AppendSeq(names, maps.Keys(t.damaged))
		}
		for _, name := range names {
			if err := file[Entry](t, name).Remove(); err != nil {
				return err
			}
			delete(t.byName, name)
			delete(t.damaged, name)
		}
		return nil
	})
}

// Mend writes again the records that have been damaged or deleted since they were read.
func (t *Table) Mend() {
	t.disk.Lock()
	defer t.disk.Unlock()
	if t.read() != nil {
		return
	}
	var trouble *errcode.Error
	for name, e := range t.byName {
		if _, err := file[struct{}](t, name).Load(); err == nil {
			continue
		}
		if err := errors.Join(record.MakeFolder(t.cfg.FS, t.dir), file[Entry](t, name).Save(e)); err != nil {
			trouble = errcode.New(errcode.Disk, "the record of a release that was %s cannot be written again: %v", e.Reason, err)
		}
	}
	t.trouble.Store(trouble)
}

func file[T any](t *Table, name string) record.File[T] {
	return record.Twice[T](t.cfg.FS, filepath.Join(t.dir, name))
}

func (t *Table) current() (*view, error) {
	if v := t.view.Load(); v != nil {
		return v, nil
	}
	t.disk.Lock()
	defer t.disk.Unlock()
	err := t.read()
	return t.view.Load(), err
}

func (t *Table) change(edit func() error) error {
	t.disk.Lock()
	defer t.disk.Unlock()
	if err := t.read(); err != nil {
		return err
	}
	defer t.publish()
	return edit()
}

// read loads the records, unless that has been done. The caller holds disk.
func (t *Table) read() error {
	if t.byName != nil {
		return nil
	}
	byName, damaged := map[string]Entry{}, map[string]bool{}
	names, unreadable := record.Names(t.cfg.FS, t.dir)
	for _, name := range names {
		switch e, err := file[Entry](t, name).Load(); {
		case err == nil:
			byName[name] = e
		case errors.Is(err, record.ErrDamaged):
			damaged[name] = true
		case !errors.Is(err, fs.ErrNotExist):
			unreadable = err
		}
	}
	if unreadable != nil {
		trouble := errcode.New(errcode.Disk, "nothing is removed while the records of pins and additions cannot be read: %w", unreadable)
		t.trouble.Store(trouble)
		return trouble
	}
	if t.byName, t.damaged = byName, damaged; len(damaged) > 0 {
		t.standIn = StandIn(t.cfg.Stored())
	}
	t.trouble.Store(nil)
	t.publish()
	return nil
}

// publish replaces the view. The caller holds disk.
func (t *Table) publish() {
	v := &view{keys: map[source.Key]bool{}}
	for _, name := range slices.Sorted(maps.Keys(t.byName)) {
		v.entries = append(v.entries, t.byName[name])
	}
	if len(t.damaged) > 0 {
		v.entries = append(v.entries, t.standIn)
	}
	var listings []catalog.Copy
	for _, e := range v.entries {
		listings = append(listings, e.Listings...)
		for _, key := range e.Files {
			v.keys[key] = true
		}
	}
	t.cfg.Changed(listings)
	t.view.Store(v)
}

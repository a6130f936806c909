package keep

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A copy has one record in a folder, named after its owner. The record lists the files, and has whatever else the caller needs
// after a restart. So the protection and the caller's reason for it are saved together, and cannot disagree.

// Record is the type of a caller's records.
type Record interface {
	// Contents returns the files that the record protects.
	Contents() *Contents
}

// Folder describes a folder of records.
type Folder struct {
	// Path is relative to the data folder, with slashes. The first record makes the folder.
	Path string
	// Twice keeps each record in two files, for a list that no other machine may have.
	Twice bool
	// Provisional is for records that stand for nothing that was confirmed. One that cannot be read is ignored.
	Provisional bool
}

type folder struct {
	Folder
	data string
}

type recordID struct {
	folder *folder
	owner  Owner
}

func (id recordID) path() string {
	return filepath.Join(id.folder.data, id.folder.Path, fmt.Sprintf("%016x", id.owner))
}

func fileOf[R any](id recordID) record.File[R] {
	if id.folder.Twice {
		return record.Twice[R](vfs.OS{}, id.path())
	}
	return record.At[R](vfs.OS{}, id.path())
}

// recordState is what a group knows of one record.
type recordState int

const (
	// A record is begun from the start of its first write until one succeeds. Part of it may be on the disk.
	begun recordState = iota + 1
	// A record is lost if it was saved once, and is now missing, damaged or unreadable.
	lost
	saved
)

func (c *keptCopy) isRecorded() bool {
	for _, state := range c.records {
		if state != begun {
			return true
		}
	}
	return false
}

// Records is a folder of records of a group's copies.
type Records[R Record] struct {
	group  *Group
	folder *folder
	// listed is set once the folder has been listed, and unread has the records that have not been read since. The group's
	// writing guards both.
	listed bool
	unread []Owner
}

// NewRecords returns a folder of records. Load must follow before any file can be evicted.
func NewRecords[R Record](g *Group, f Folder) *Records[R] {
	return &Records[R]{group: g, folder: &folder{f, g.Data}}
}

// Load reads the records that earlier calls have not read, and protects their files. It returns those records, and the owners of
// the records that still cannot be read. All files are protected until each such copy has contents, or is released.
// The error is that of listing the folder, and all files are protected while that fails too.
func (r *Records[R]) Load() (read map[Owner]R, unread []Owner, _ error) {
	g := r.group
	g.writing.Lock()
	defer g.writing.Unlock()
	first := !r.listed
	if first {
		if err := r.list(); err != nil {
			return nil, nil, err
		}
	}
	read = map[Owner]R{}
	for _, owner := range r.unread {
		id := recordID{r.folder, owner}
		if !first && !g.awaitsRecord(id) {
			continue
		}
		switch value, err := fileOf[R](id).Load(); {
		case err == nil:
			read[owner] = value
			g.adopt(id, value.Contents(), nil)
		case r.folder.Provisional, first && errors.Is(err, fs.ErrNotExist):
		default:
			unread = append(unread, owner)
			g.adopt(id, nil, err)
		}
	}
	r.unread = slices.Clone(unread)
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.unlisted, r.folder) // Only now are all its copies protected by name.
	return read, unread, nil
}

// list takes every record in the folder as unread. The caller holds writing.
func (r *Records[R]) list() error {
	names, err := record.Names(vfs.OS{}, filepath.Join(r.folder.data, r.folder.Path))
	if err != nil {
		r.group.mu.Lock()
		defer r.group.mu.Unlock()
		r.group.unlisted[r.folder] = err
		return vfs.Problem(err)
	}
	for _, name := range names {
		if owner, err := strconv.ParseUint(name, 16, 64); err == nil {
			r.unread = append(r.unread, owner)
		}
	}
	r.listed = true
	return nil
}

// awaitsRecord reports whether an unread record may still be the only list of a copy's files.
func (g *Group) awaitsRecord(id recordID) (awaited bool) {
	g.with(id.owner, func(c *keptCopy) { awaited = c.isUnknown() })
	return awaited
}

// adopt takes in a record from before the start. It has either contents, or the error of reading it.
func (g *Group) adopt(id recordID, contents *Contents, unread error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.copyOf(id.owner)
	if c.promised = true; unread != nil {
		c.records[id.folder], c.unread = lost, unread
		return
	}
	c.records[id.folder] = saved
	if c.contents != nil {
		return
	}
	c.contents = contents
	if c.attempt == nil && c.attempts == 0 {
		c.inherited, c.whole = true, !g.policy.Isolated
	}
}

// Restore takes in a record that the caller has rebuilt, because the disk has lost it. Its files are protected at once, as after Load,
// and the caller should save the record again.
func (r *Records[R]) Restore(owner Owner, value R) {
	g := r.group
	g.adopt(recordID{r.folder, owner}, value.Contents(), nil)
	g.with(owner, func(c *keptCopy) { g.loseRecord(c, r.folder) })
}

// RestoreUnknown is Restore for a record that cannot be rebuilt yet. All files are protected until the copy has contents, or is released.
func (r *Records[R]) RestoreUnknown(owner Owner, why error) {
	r.group.adopt(recordID{r.folder, owner}, nil, why)
}

// Save makes an owner's record durable, evicting cache if the disk is full. It does nothing for a copy that has been released.
// Calls for one owner must not overlap.
func (r *Records[R]) Save(ctx context.Context, owner Owner, value R) error {
	g, id := r.group, recordID{r.folder, owner}
	g.Touch(owner)
	return g.Store.WithRoom(ctx, len(g.State(owner).Files), func() error {
		g.writing.Lock()
		defer g.writing.Unlock()
		var c *keptCopy
		g.with(owner, func(found *keptCopy) {
			c, found.records[r.folder] = found, max(found.records[r.folder], begun)
			delete(g.obsolete, id)
		})
		if c == nil {
			return nil
		}
		if err := r.folder.make(); err != nil {
			return err
		}
		if err := fileOf[R](id).Save(value); err != nil {
			return err
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		c.records[r.folder], c.promised = saved, !c.displaced
		return nil
	})
}

// make creates the folder, and those between it and the data folder.
func (f *folder) make() error {
	dir := f.data
	for name := range strings.SplitSeq(f.Path, "/") {
		dir = filepath.Join(dir, name)
		if err := record.MakeFolder(vfs.OS{}, dir); err != nil {
			return err
		}
	}
	return nil
}

// Saved reports whether the disk has an owner's record. If a look finds the record gone, the group signals Policy.Changed, and
// the caller should save it again. Saved does no I/O.
func (r *Records[R]) Saved(owner Owner) (onDisk bool) {
	r.group.with(owner, func(c *keptCopy) { onDisk = c.records[r.folder] == saved })
	return onDisk
}

// Drop ends an owner's record in this folder, as Release does in all. The copy goes on. It does not block.
func (r *Records[R]) Drop(owner Owner) {
	r.group.with(owner, func(c *keptCopy) {
		if c.records[r.folder] != 0 {
			delete(c.records, r.folder)
			r.group.obsolete[recordID{r.folder, owner}] = true
		}
	})
}

// Erase durably removes the records that Release and Drop have ended. It needs no free space. A record that stays is found by the
// next process, whose caller ends it again.
func (g *Group) Erase() {
	g.mu.Lock()
	ids := slices.Collect(maps.Keys(g.obsolete))
	g.mu.Unlock()
	for _, id := range ids {
		g.erase(id)
	}
}

func (g *Group) erase(id recordID) {
	g.writing.Lock()
	defer g.writing.Unlock()
	g.mu.Lock()
	obsolete := g.obsolete[id] // Otherwise it has been erased or saved again meanwhile.
	g.mu.Unlock()
	if !obsolete {
		return
	}
	if err := fileOf[any](id).Remove(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		g.Log.Warn("cannot remove the record of a copy that is no longer kept; it is tried again after a restart", "error", err)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.obsolete, id)
}

// lookAtRecords notices the saved records of a copy that have been deleted.
func (g *Group) lookAtRecords(owner Owner) {
	var expected []recordID
	g.with(owner, func(c *keptCopy) {
		for f, state := range c.records {
			if state == saved {
				expected = append(expected, recordID{f, owner})
			}
		}
	})
	for _, id := range expected {
		if _, err := os.Stat(id.path()); err != nil {
			g.with(owner, func(c *keptCopy) { g.loseRecord(c, id.folder) })
		}
	}
}

// loseRecord has the caller save a record again. The caller holds mu.
func (g *Group) loseRecord(c *keptCopy, f *folder) {
	if c.records[f] == saved {
		c.records[f] = lost
		signal(g.policy.Changed)
	}
}

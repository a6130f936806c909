package catalog

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// draftName is where the next record is written before it takes its place. There
// is one writer at a time, so crashes leave one draft a group at most.
const draftName = "draft"

func (c *Catalog) path(at address) string { return filepath.Join(c.dir, at.group, at.name) }

// read returns a stored record, or removes it if it is damaged. c.mu is held.
func (c *Catalog) read(at address) (record, bool) {
	r, found, _ := c.load(at)
	return r, found
}

// load is read, for a caller that must not take a record which cannot be read for a missing one.
func (c *Catalog) load(at address) (_ record, found bool, _ error) {
	if r, ok := c.recent.get(c.fs, c.path(at)); ok {
		return r, true, nil
	}
	file, err := vfs.ReadFile(c.fs, c.path(at))
	if errors.Is(err, fs.ErrNotExist) {
		return record{}, false, nil
	} else if err != nil {
		c.failures.Add(1)
		return record{}, false, err
	}
	r, err := decode(file)
	if err == nil && r.address() == at {
		c.recent.put(c.path(at), r, file)
		return r, true, nil
	}
	if !errors.Is(err, errNewerFormat) {
		_ = c.remove(at) // if it stays, it is refused again
	}
	return record{}, false, nil
}

// Failures counts the reads that the disk has failed. A search that finds nothing proves nothing if this has changed meanwhile.
func (c *Catalog) Failures() uint64 { return c.failures.Load() }

// list lists a folder of the catalog, which need not exist.
func (c *Catalog) list(dir string) ([]string, error) {
	names, err := c.fs.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		c.failures.Add(1)
	}
	return names, err
}

// remove deletes a record. c.mu is held.
func (c *Catalog) remove(at address) error {
	err := c.fs.Remove(c.path(at))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		delete(c.groups[at.group], at)
	}
	return err
}

// write replaces a record, atomically and durably. c.writing is held.
func (c *Catalog) write(at address, r record) (err error) {
	defer func() {
		if err != nil {
			c.unsynced[at.group] = true
		}
	}()
	folder := filepath.Join(c.dir, at.group)
	draft := filepath.Join(folder, draftName)
	if err := c.makeDir(folder); err != nil {
		return err
	}
	parts := encode(r)
	if err := c.writeDraft(draft, parts); err != nil {
		return err
	}
	c.recent.put(c.path(at), asDecoded(r), parts...) // It is used only if the path gets those bytes.
	if err := c.publish(draft, at, summarise(r)); err != nil {
		return err
	}
	return c.fs.SyncDir(folder)
}

// resync makes a group durable if a write to it has failed, since that may have left names that were never synced.
// c.writing is held.
func (c *Catalog) resync(group string) error {
	if !c.unsynced[group] {
		return nil
	}
	err := errors.Join(c.fs.SyncDir(filepath.Join(c.dir, group)), c.fs.SyncDir(c.dir))
	if err == nil {
		delete(c.unsynced, group)
	}
	return err
}

func (c *Catalog) publish(draft string, at address, s summary) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	group := c.group(at.group)
	if err := c.fs.Rename(draft, c.path(at)); err != nil {
		return err
	}
	if group == nil {
		c.whole.Store(false) // the group could not be read: try again when asked
		return nil
	}
	group[at] = s
	return nil
}

// tidy makes a removal from a group durable, and removes the group if it is
// empty. c.writing is held.
func (c *Catalog) tidy(group string) error {
	folder := filepath.Join(c.dir, group)
	_ = c.fs.Remove(filepath.Join(folder, draftName)) // there is seldom one
	if err := c.fs.SyncDir(folder); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fs.Remove(folder) == nil {
		delete(c.groups, group)
	}
	return nil
}

// makeDir durably creates a folder that only its owner can read.
func (c *Catalog) makeDir(dir string) error {
	if err := c.fs.Mkdir(dir, 0o700); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return c.fs.SyncDir(filepath.Dir(dir))
}

// writeDraft durably writes a new file. An old draft is removed and not reused:
// after a power cut it may be a second name for a record.
func (c *Catalog) writeDraft(path string, parts [][]byte) error {
	if err := c.fs.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f, err := c.fs.Open(path, vfs.Update)
	if err != nil {
		return err
	}
	for w := io.NewOffsetWriter(f, 0); len(parts) > 0 && err == nil; parts = parts[1:] {
		_, err = w.Write(parts[0])
	}
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

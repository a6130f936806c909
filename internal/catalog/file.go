package catalog

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/problem"
)

// draftName is where the next record is written before it takes its place. There
// is one writer at a time, so crashes leave one draft at most.
const draftName = "draft"

func (c *Catalog) path(at address) string { return filepath.Join(c.dir, at.shelf, at.name) }

// read returns a stored record, or removes it if it is damaged. c.mu is held.
func (c *Catalog) read(at address) (record, bool) {
	file, err := os.ReadFile(c.path(at))
	if err != nil {
		return record{}, false
	}
	r, err := decode(file)
	if err == nil && r.address() == at {
		return r, true
	}
	if !errors.Is(err, errNewerFormat) {
		_ = c.remove(at) // if it stays, it is refused again
	}
	return record{}, false
}

// remove deletes a record. c.mu is held.
func (c *Catalog) remove(at address) error {
	err := os.Remove(c.path(at))
	if err == nil || os.IsNotExist(err) {
		delete(c.shelves[at.shelf], at)
	}
	return err
}

// write replaces a record, atomically and durably. c.writing is held.
func (c *Catalog) write(at address, r record) error {
	draft, folder := filepath.Join(c.dir, draftName), filepath.Join(c.dir, at.shelf)
	if err := makeDir(folder); err != nil {
		return err
	}
	if err := writeSynced(draft, encode(r)); err != nil {
		return errors.Join(err, os.RemoveAll(draft))
	}
	if err := c.publish(draft, at, summarise(r)); err != nil {
		return err
	}
	return syncDir(folder)
}

func (c *Catalog) publish(draft string, at address, s summary) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	shelf := c.shelf(at.shelf)
	if err := os.Rename(draft, c.path(at)); err != nil {
		return err
	}
	if shelf == nil {
		c.whole = false // the shelf could not be read: try again when asked
		return nil
	}
	shelf[at] = s
	return nil
}

// tidy makes a removal from a shelf durable, and removes the shelf if it is
// empty. c.writing is held.
func (c *Catalog) tidy(shelf string) error {
	folder := filepath.Join(c.dir, shelf)
	if err := syncDir(folder); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if os.Remove(folder) == nil {
		delete(c.shelves, shelf)
	}
	return nil
}

// makeDir durably creates a folder that only its owner can read.
func makeDir(dir string) error {
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		return nil
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(filepath.Dir(dir))
}

func writeSynced(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func diskProblem(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT):
		return problem.New(problem.NoSpace, "cannot update the catalog: %v; free some space in the data folder", err)
	}
	return problem.New(problem.Disk, "cannot update the catalog: %v; check the data folder's permissions and disk", err)
}

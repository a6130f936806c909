package pull

import (
	"io/fs"
	"os"
	"sync"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// custody follows the large files that a pull places, from their check until the pull's end, so that they need not be read
// once more then. Files go by their paths in the release. It is safe for concurrent use. A nil one takes and notes nothing.
type custody struct {
	opens vfs.OpenWatch

	mu     sync.Mutex
	placed map[string]fs.FileInfo
	last   string
}

// take must be called before a file gets its path, while nobody else has it open for writing.
func (c *custody) take(path string, file *os.File) {
	if c != nil {
		c.opens.Add(path, file)
	}
}

// note describes a file that has just been given its path.
func (c *custody) note(path string, info fs.FileInfo) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.placed == nil {
		c.placed = map[string]fs.FileInfo{}
	}
	c.placed[path] = info
}

// done says that the pull has finished with a file of any size, whether or not it had to place it.
func (c *custody) done(path string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = path
}

// untouchedFunc reports whether the open file at a path, which info describes, is known to be as it was placed.
type untouchedFunc func(path string, file *os.File, info fs.FileInfo) bool

// end is called as soon as the last file has been placed. The custody is then as new.
func (c *custody) end() untouchedFunc {
	c.mu.Lock()
	defer c.mu.Unlock()
	opened, placed, last := c.opens.End(), c.placed, c.last
	c.placed = nil
	return func(path string, file *os.File, info fs.FileInfo) bool {
		was := placed[path]
		if was == nil || !sameVersion(was, info) || !vfs.ChangeTime(was).Equal(vfs.ChangeTime(info)) {
			return false
		}
		// That leaves a write through a mapping.
		if wasOpened, watched := opened[path]; watched {
			return !wasOpened
		}
		// The last file has only just been read. Reading it again would only move the moment after which a write goes unseen.
		return path == last || vfs.TimesShowWrites(file)
	}
}

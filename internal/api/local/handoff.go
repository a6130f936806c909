package local

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// handoffName is the folder in the data folder that holds each call's handoff.
const handoffName = "handoff"

// handoff gives a caller of another user hard links to sealed files.
//
// Linux lets only a file's owner link it, and the node must not write where a
// caller says. So the node links the file into a folder that the caller may
// write, and the caller renames it into place. The folder's name is a secret
// between the two: its parent cannot be listed.
type handoff struct {
	data string

	mu    sync.Mutex
	name  string // in the data folder, once it has been made
	links int
}

// link returns a new name for an open file, relative to the data folder, or
// nothing if that fails. The caller then makes a copy.
func (h *handoff) link(file *os.File) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.name == "" {
		name := filepath.Join(handoffName, rand.Text())
		if makeFolder(filepath.Join(h.data, handoffName), 0o711) != nil || makeFolder(filepath.Join(h.data, name), 0o733) != nil {
			return ""
		}
		h.name = name
	}
	h.links++
	name := filepath.Join(h.name, strconv.Itoa(h.links))
	if vfs.LinkOpen(file, nil, filepath.Join(h.data, name)) != nil {
		return ""
	}
	return name
}

// close removes the links that the caller did not take.
func (h *handoff) close() {
	if h.name != "" {
		removeHandoff(filepath.Join(h.data, h.name))
	}
}

// makeFolder sets the mode apart, so that the umask has no say.
func makeFolder(path string, mode os.FileMode) error {
	if err := os.Mkdir(path, 0o700); err != nil && !os.IsExist(err) {
		return err
	}
	return os.Chmod(path, mode)
}

// removeHandoff never descends. A caller can move a folder in whose content only
// the node could delete.
func removeHandoff(path string) {
	_ = os.Chmod(path, 0o700)
	entries, _ := os.ReadDir(path)
	for _, e := range entries {
		_ = os.Remove(filepath.Join(path, e.Name()))
	}
	_ = os.Remove(path)
}

// sweepHandoffs removes what a crash left behind.
func sweepHandoffs(data string) {
	calls, _ := os.ReadDir(filepath.Join(data, handoffName))
	for _, call := range calls {
		removeHandoff(filepath.Join(data, handoffName, call.Name()))
	}
}

package local

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// handoffName is the folder in the data folder that holds each call's handoff.
const handoffName = "handoff"

// handoff gives a caller hard links to sealed files.
//
// The node makes every link, because it alone knows who else has one, and Linux
// lets only a file's owner link it. But the node must not write where a caller
// says. So it links the file into a folder that the caller may write, and the
// caller renames it into place. The folder's name is a secret between the two:
// its parent cannot be listed.
type handoff struct {
	data string
	name string // in the data folder
	// folder is where the caller says that it will put the links.
	folder string
	// stuck has the names of the other calls that have been waited for in vain.
	stuck sync.Map
}

// newHandoff makes the folder for one call. If it cannot, every link fails, and the caller makes copies.
func newHandoff(data, folder string) *handoff {
	h := &handoff{data: data, name: filepath.Join(handoffName, rand.Text()), folder: folder}
	if makeFolder(filepath.Join(data, handoffName), 0o711) == nil {
		_ = makeFolder(filepath.Join(data, h.name), 0o733)
	}
	return h
}

// link returns a new name for an open file, relative to the data folder.
func (h *handoff) link(key source.Key, file *os.File) (string, error) {
	name := filepath.Join(h.name, h.linkName(key))
	if err := vfs.LinkOpen(file, nil, filepath.Join(h.data, name)); err != nil {
		return "", fmt.Errorf("the node cannot make a hard link (%w)", err)
	}
	return name, nil
}

// linkName is the same in every call for one folder, so that each can see what the others have been given.
func (h *handoff) linkName(key source.Key) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, key, h.folder)))
}

// carrier returns a call that has been given a link to a file for the same folder, and has yet to put it there, or nothing.
func (h *handoff) carrier(key source.Key) string {
	calls, _ := os.ReadDir(filepath.Join(h.data, handoffName))
	for _, call := range calls {
		_, stuck := h.stuck.Load(call.Name())
		if _, err := os.Lstat(filepath.Join(h.data, handoffName, call.Name(), h.linkName(key))); err == nil && !stuck {
			return call.Name()
		}
	}
	return ""
}

// carrierPatience is as long as a pull waits for another's claim.
const carrierPatience = 15 * time.Second

// awaitOthers waits while a link is on its way. A caller that found nothing at its path would put a copy over that link.
// One that is suspended is waited for only once, however many links it has.
func (h *handoff) awaitOthers(ctx context.Context, key source.Key) {
	for end := time.Now().Add(carrierPatience); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		call := h.carrier(key)
		if call == "" {
			return
		} else if time.Now().After(end) {
			h.stuck.Store(call, nil)
		}
	}
}

// close removes the links that the caller did not take.
func (h *handoff) close() { removeHandoff(filepath.Join(h.data, h.name)) }

// makeFolder creates a folder and then sets its mode, so that the umask does not apply.
func makeFolder(path string, mode os.FileMode) error {
	if err := os.Mkdir(path, 0o700); err != nil && !os.IsExist(err) {
		return err
	}
	return os.Chmod(path, mode)
}

// removeHandoff removes a handoff's entries, but does not descend into folders. A caller could otherwise move a folder
// in, and have the node delete files that the caller may not.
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

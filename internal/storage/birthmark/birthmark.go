// Package birthmark tells a data folder from a copy of it, such as a restored backup.
//
// DATA/birthmark has one empty file, whose name states its own inode and time of birth. A copy of that file has others. The
// name changes whenever the folder does, so a backup that is written over the folder makes a new file too. A snapshot of the
// whole filesystem keeps inodes, and passes for the original.
//
// No failure is reported, and a folder without a mark passes for an original. A mark is only ever a reason to wait.
package birthmark

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A mark's name ends in the state of the folder's daemon.
const (
	running = ".running"
	stopped = ".stopped"
)

// Mark is that of a running daemon's folder. Its owner must not let calls overlap.
type Mark struct {
	dir, own string
	// copied are the paths of the marks that have come from elsewhere.
	copied []string
}

// Open says where a data folder has come from, and marks it as in use.
func Open(data string) (*Mark, wire.Provenance) {
	m := &Mark{dir: filepath.Join(data, "birthmark")}
	provenance := wire.Original
	entries, _ := os.ReadDir(m.dir)
	for _, entry := range entries {
		switch path := filepath.Join(m.dir, entry.Name()); {
		case strings.HasPrefix(entry.Name(), birth(path)+"."):
			m.own = path
		case strings.HasSuffix(path, stopped):
			m.copied, provenance = append(m.copied, path), max(provenance, wire.Copied)
		case strings.HasSuffix(path, running):
			m.copied, provenance = append(m.copied, path), wire.Cloned
		}
	}
	if m.own != "" {
		m.Renew()
		return m, provenance
	}
	m.own = filepath.Join(m.dir, "new")
	_ = os.Mkdir(m.dir, 0o700)
	_ = os.WriteFile(m.own, nil, 0o600)
	m.Renew()
	_ = vfs.OS{}.SyncDir(m.dir)
	return m, provenance
}

// Renew makes every copy so far differ from the folder.
func (m *Mark) Renew() { m.rename(running) }

// Close says that the daemon has stopped in good order.
func (m *Mark) Close() { m.rename(stopped) }

// Adopt has the folder count as an original from now on.
func (m *Mark) Adopt() {
	for _, path := range m.copied {
		_ = os.Remove(path)
		_ = vfs.OS{}.SyncDir(m.dir)
	}
	m.copied = nil
}

func (m *Mark) rename(state string) {
	next := filepath.Join(m.dir, birth(m.own)+"."+rand.Text()+state)
	if os.Rename(m.own, next) == nil {
		m.own = next
	}
}

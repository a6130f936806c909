package machine

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/scratch"
)

// Hashing every file as it appears would take cores from the nodes being timed.
// So the lab notes a file's stamp when it appears and when its pull ends, and
// hashes it later. If the stamp is still the same, so is the content.
type stamp struct {
	inode          uint64
	size, modified int64
}

func stampOf(info fs.FileInfo) stamp {
	return stamp{info.Sys().(*syscall.Stat_t).Ino, info.Size(), info.ModTime().UnixNano()}
}

// finalPaths is what the lab knows of a pull's destination, by relative path.
type finalPaths struct {
	dir   string
	names []string
	// seen holds what each path last held, and sighted what each of the pull's
	// sightings was of.
	seen    map[string]stamp
	sighted []stamp
	// left is what the pull left behind. It is due until it has been hashed.
	left map[string]stamp
	due  bool
	ids  map[string]string
}

// watchPaths starts from what is there already, which is not the pull's doing.
func watchPaths(dir string, files []client.File) finalPaths {
	paths := finalPaths{dir: dir, seen: list(dir), ids: map[string]string{}}
	for _, f := range files {
		paths.names = append(paths.names, f.Path)
	}
	return paths
}

// list stamps every file under dir.
func list(dir string) map[string]stamp {
	found := map[string]stamp{}
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil && !info.IsDir() {
			found[name] = stampOf(info)
		}
		return nil // what cannot be listed was not delivered
	})
	return found
}

// hash returns the SHA-256 of a file, or "" unless it had the stamp throughout.
func (f *finalPaths) hash(name string, want stamp) string {
	file, err := os.Open(filepath.Join(f.dir, name))
	if err != nil {
		return ""
	}
	defer file.Close()
	sum := sha256.New()
	// Long reads, since each is a round trip on deduplicating storage.
	if _, err := io.CopyBuffer(sum, io.LimitReader(file, want.size), make([]byte, 256<<10)); err != nil {
		return ""
	}
	if info, err := file.Stat(); err != nil || stampOf(info) != want {
		return ""
	}
	return hex.EncodeToString(sum.Sum(nil))
}

// Observe looks once at the running pulls: their memory, and their final paths.
func (m *Machine) Observe() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.pulls {
		if !p.process.Running() {
			continue
		}
		notePeak(&p.Usage, p.process)
		for _, name := range p.paths.names {
			m.sight(p, name)
		}
	}
}

func (m *Machine) sight(p *pull, name string) {
	info, err := os.Stat(filepath.Join(p.paths.dir, name))
	if err != nil || stampOf(info) == p.paths.seen[name] {
		return
	}
	s := stampOf(info)
	sighting := history.Sighting{At: m.lab.Now(), Entry: history.Entry{Path: name, Size: s.size}}
	if m.lab.HashSightings {
		sighting.SHA256 = p.paths.hash(name, s)
	}
	p.paths.seen[name] = s
	p.paths.sighted, p.Sightings = append(p.paths.sighted, s), append(p.Sightings, sighting)
}

// Inspect hashes what ended pulls have left. It must come before anything that
// may change those files, and before [Machine.Record].
func (m *Machine) Inspect() { m.inspectUnder(string(m.Disk)) }

func (m *Machine) inspectUnder(dir string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.pulls {
		if p.paths.due && strings.HasPrefix(p.paths.dir, dir) {
			p.paths.due = false
			p.inspect()
		}
	}
}

func (p *pull) inspect() {
	for _, name := range slices.Sorted(maps.Keys(p.paths.left)) {
		s := p.paths.left[name]
		entry := history.Entry{Path: name, Size: s.size, SHA256: p.paths.hash(name, s), ID: p.paths.ids[name]}
		p.Delivered = append(p.Delivered, entry)
		for i, sighted := range p.paths.sighted {
			if sighted == s && p.Sightings[i].SHA256 == "" {
				p.Sightings[i].SHA256 = entry.SHA256
			}
		}
	}
}

// UserFiles returns the full paths of the files in the user's folders.
func (m *Machine) UserFiles() []string {
	var paths []string
	for name := range list(m.Disk.Folder(scratch.UserFolder)) {
		paths = append(paths, filepath.Join(m.Disk.Folder(scratch.UserFolder), name))
	}
	slices.Sort(paths)
	return paths
}

// Destination returns the folder in which the machine's user keeps a repository.
func (m *Machine) Destination(repo string) string {
	return filepath.Join(m.Disk.Folder(scratch.UserFolder), repo)
}

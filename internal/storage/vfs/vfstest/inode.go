package vfstest

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A sector is never changed once it is stored, so that copies can share it.
type sector = [vfs.SectorSize]byte

// content is one version of a file.
type content struct {
	size     int64
	readOnly bool
	sectors  map[int64]*sector // a hole has none
}

func (c content) allocated() int64 { return int64(len(c.sectors)) * vfs.SectorSize }

func (c content) sector(index int64) sector {
	if s := c.sectors[index]; s != nil {
		return *s
	}
	return sector{}
}

func (c content) clone() content {
	c.sectors = maps.Clone(c.sectors)
	return c
}

// write is an unsynced change to one sector. A nil sector is a hole.
type write struct {
	index  int64
	sector *sector
}

func (c content) apply(w write) {
	if w.sector == nil {
		delete(c.sectors, w.index)
	} else {
		c.sectors[w.index] = w.sector
	}
}

// edit is an atomic change to a directory. A nil inode removes the name.
type edit map[string]*inode

func (e edit) applyTo(entries map[string]*inode) {
	maps.Copy(entries, e)
	maps.DeleteFunc(entries, func(_ string, n *inode) bool { return n == nil })
}

// inode is a file or a directory: what programs see, what the disk has, and the
// changes on their way from one to the other.
type inode struct {
	number            uint64
	modified, touched time.Time
	writers           int // how often it has been opened for writing

	live, saved content
	writes      []write

	entries, savedEntries map[string]*inode // nil for a file
	edits                 []edit
}

func newFile() *inode {
	return &inode{live: content{sectors: map[int64]*sector{}}, saved: content{sectors: map[int64]*sector{}}}
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, savedEntries: map[string]*inode{}}
}

func (n *inode) write(w write) {
	n.live.apply(w)
	n.writes = append(n.writes, w)
}

func (n *inode) edit(e edit) {
	e.applyTo(n.entries)
	n.edits = append(n.edits, e)
}

// Kill returns the filesystem as a new process would find it if the present one
// were killed now: nothing is lost, and nothing has become durable. The copy has
// no hook and no locks, and the original carries on.
func (m *FS) Kill() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &FS{root: copier{}.inode(m.root), clock: m.clock, capacity: m.capacity, locks: map[string]bool{}}
}

// Crash is like Kill, for a power cut. What was synced survives, with a share of
// the unsynced sectors, sizes and directory changes that the seed decides.
func (m *FS) Crash(seed uint64) *FS {
	after := m.Kill()
	after.root.crash(rand.New(rand.NewPCG(seed, 0)))
	return after
}

// crash settles an inode and all that stays below it. Settling one twice, through
// two links, changes nothing.
func (n *inode) crash(random *rand.Rand) {
	// With even odds alone, no long write would ever survive whole or nearly so.
	odds := []float64{0, 0, 0.5, 0.998, 1}[random.IntN(5)]
	for _, w := range n.writes {
		if random.Float64() < odds {
			n.saved.apply(w)
		}
	}
	if random.Float64() < odds {
		n.saved.size, n.saved.readOnly = n.live.size, n.live.readOnly
	}
	maps.DeleteFunc(n.saved.sectors, func(index int64, _ *sector) bool { return index*vfs.SectorSize >= n.saved.size })
	n.live, n.writes = n.saved.clone(), nil

	for _, e := range n.edits {
		if random.IntN(2) == 0 {
			e.applyTo(n.savedEntries)
		}
	}
	n.entries, n.edits = maps.Clone(n.savedEntries), nil
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].crash(random)
	}
}

// copier copies a graph of inodes, keeping links to one inode together.
type copier map[*inode]*inode

func (c copier) inode(n *inode) *inode {
	if n == nil || c[n] != nil {
		return c[n]
	}
	out := new(*n)
	c[n] = out
	out.live, out.saved, out.writes = n.live.clone(), n.saved.clone(), slices.Clone(n.writes)
	out.entries, out.savedEntries, out.edits = c.entries(n.entries), c.entries(n.savedEntries), nil
	for _, e := range n.edits {
		out.edits = append(out.edits, c.entries(e))
	}
	return out
}

func (c copier) entries(entries map[string]*inode) map[string]*inode {
	out := maps.Clone(entries)
	for name, n := range out {
		out[name] = c.inode(n)
	}
	return out
}

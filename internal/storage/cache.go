package storage

import (
	"context"
	"runtime"
	"sync"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Cache holds some pieces of a file in memory, for a node that fetches them only to pass them on. It belongs to no
// store and leaves nothing on disk. It is safe for concurrent use.
type Cache struct {
	file   *File
	memory *memory
	// copying makes sure that a piece is in the other file by the time that any call of CopyTo returns.
	copying sync.Mutex
}

// NewCache returns an empty cache for a file.
func NewCache(key source.Key) *Cache {
	layout := key.Layout()
	data := newMemory(layout)
	f := &File{
		key: key, layout: layout, data: data, ledger: ledger{File: noLedger{}}, table: newTable(layout),
		owners: map[int]*Writer{}, record: Record{Key: key}, pieceLocks: make([]sync.Mutex, layout.Pieces()),
	}
	f.ctx, f.stop = context.WithCancelCause(context.Background())
	f.closing = func() error {
		f.stop(ErrClosed)
		return nil
	}
	return &Cache{file: f, memory: data}
}

// File returns the file through which pieces are written and read. It cannot be sealed, repaired or admitted.
func (c *Cache) File() *File { return c.file }

// Drop gives up some pieces. It also frees whatever abandoned writers have left.
func (c *Cache) Drop(pieces *bitset.BitSet) {
	f := c.file
	f.mu.Lock()
	defer f.mu.Unlock()
	for piece := range pieces.Intersection(f.table.held).EachSet() {
		f.table.drop(int(piece))
	}
	c.memory.keep(func(piece int) bool { return f.table.has(piece) || f.owners[piece] != nil })
}

// CopyTo adds the cached pieces to a file of the store, unless it has them.
func (c *Cache) CopyTo(ctx context.Context, to *File) error {
	c.copying.Lock()
	defer c.copying.Unlock()
	for piece := range c.file.Held().Difference(to.Held()).EachSet() {
		claim, _ := c.file.Claim(int(piece))
		if err := to.copyPiece(ctx, c.file, int(piece), claim); err != nil {
			return err
		}
	}
	return nil
}

// memory is a cache's data. It has only the methods of a vfs.File that writing and reading pieces need, and no write
// may cross the end of a piece. Each piece is a mapping of its own, so a dropped one goes back to the system at once.
type memory struct {
	vfs.File
	layout manifest.Layout

	mu     sync.RWMutex // guards the map, and is held to use a mapping; a piece's bytes belong to its writer until it is held
	pieces map[int][]byte
}

func newMemory(layout manifest.Layout) *memory {
	m := &memory{layout: layout, pieces: map[int][]byte{}}
	runtime.AddCleanup(m, func(pieces map[int][]byte) {
		for _, data := range pieces {
			_ = unix.Munmap(data)
		}
	}, m.pieces)
	return m
}

func (m *memory) WriteAt(p []byte, offset int64) (int, error) {
	piece := int(offset / m.layout.PieceLength)
	within := offset - m.layout.Offset(piece)
	if within == 0 {
		if err := m.allocate(piece); err != nil {
			return 0, err
		}
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.pieces[piece] == nil {
		return 0, ErrMissing
	}
	return copy(m.pieces[piece][within:], p), nil
}

func (m *memory) allocate(piece int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.pieces[piece] != nil {
		return nil
	}
	data, err := unix.Mmap(-1, 0, int(m.layout.Length(piece)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil {
		m.pieces[piece] = data
	}
	return err
}

func (m *memory) ReadAt(p []byte, offset int64) (n int, err error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for n < len(p) {
		at := offset + int64(n)
		piece := int(at / m.layout.PieceLength)
		if m.pieces[piece] == nil {
			return n, ErrMissing
		}
		n += copy(p[n:], m.pieces[piece][at-m.layout.Offset(piece):])
	}
	return n, nil
}

// keep frees the pieces that are not needed.
func (m *memory) keep(needed func(piece int) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for piece, data := range m.pieces {
		if !needed(piece) {
			delete(m.pieces, piece)
			_ = unix.Munmap(data) // It fails only for bytes that are no mapping.
		}
	}
}

// noLedger discards a cache's claims, which a ledger would keep for the next start.
type noLedger struct{ vfs.File }

func (noLedger) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }

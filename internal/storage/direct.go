package storage

import (
	"context"
	"io"
	"time"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// The page cache costs CPU, and pushes out what other programs have there. So bytes that nobody would read from it go past
// it, by direct I/O. journal/page-cache-or-direct.md has the numbers.

const (
	// minDirectPiece is the smallest piece that is written directly. With smaller ones, links wait too much for the disk.
	minDirectPiece = 4 << 20
	// relayTime is how long after a read of a file its new pieces are expected to be read too.
	relayTime = 5 * time.Second
)

// allocate gives a new file its blocks, so that no other program can take them. That also prepares a large one for direct
// writes, which run side by side only in blocks that it has already. On tmpfs it would cost as much as writing the file.
func (f *File) allocate() {
	s := f.store
	direct := false
	if f.layout.PieceLength >= s.minDirectPiece {
		_, direct = f.data.Direct()
	}
	if !direct && (f.layout.Pieces() <= 1 || vfs.InMemory(f.data)) { // A file of one piece has its blocks.
		return
	}
	s.allocating.Lock()
	defer s.allocating.Unlock()
	if f.data.Allocate(f.key.Size) != nil {
		return
	}
	if info, err := f.data.Stat(); err == nil && info.Allocated >= f.key.Size { // ZFS only pretends.
		_ = f.ledger.Allocate(ledgerLength(f.layout)) // Its room is no longer set aside either.
		f.allocated = f.key.Size
		s.setUnwritten(f.key, 0)
	}
	if f.direct = direct; direct {
		chunk.UseHugePages(vfs.Collapse)
	}
}

// beingRead reports whether somebody has lately read held pieces: a peer, or the whole-file hash.
func (f *File) beingRead() bool {
	last := f.lastRead.Load()
	return last != nil && time.Since(*last) < relayTime
}

// destination returns where a writer's chunks go. The caller has locked the piece.
func (w *Writer) destination() io.WriterAt {
	if w.direct {
		if direct, ok := w.file.data.Direct(); ok {
			return direct
		}
	}
	return w.file.data
}

type releaseSizeKey struct{}

// InRelease returns a context under which Open and Seal know the size of the release that a file is wanted for.
func InRelease(ctx context.Context, bytes int64) context.Context {
	return context.WithValue(ctx, releaseSizeKey{}, bytes)
}

// toReadBack returns the data as a read-back should read it. It is left in the page cache for the job that will load it,
// unless its release would not fit. The caller holds changing.
func (f *File) toReadBack(ctx context.Context) io.ReaderAt {
	release, _ := ctx.Value(releaseSizeKey{}).(int64)
	if f.frozen && stripes(f.layout) > 1 && max(release, f.key.Size) > vfs.CacheRoom() {
		if direct, ok := f.data.Direct(); ok {
			chunk.UseHugePages(vfs.Collapse)
			return direct
		}
	}
	return f.data
}

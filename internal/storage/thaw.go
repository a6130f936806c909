package storage

import (
	"context"
	"io"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// thaw moves the held pieces to a fresh inode, which may be written.
// The old one may be a user's file too, and stays as it is. The caller
// holds changing, syncing and writing, or has not yet shared the file.
func (f *File) thaw(ctx context.Context) error {
	s, part := f.store, f.store.path(f.key, partSuffix)
	f.setRecord(Record{Key: f.key, Used: now()})
	if err := s.unlink(part); err != nil {
		return err
	}
	if f.table.bytes == 0 {
		if err := s.unlink(f.Path()); err != nil { // nothing to keep, and its space may be needed
			return err
		}
	} else if err := s.admit(f.key, f.key.Size); err != nil {
		return err
	}
	fresh, err := s.fs.Open(part, vfs.Guard)
	if err != nil {
		return err
	}
	t, err := f.copyHeld(ctx, fresh)
	if err != nil {
		_, _ = fresh.Close(), s.unlink(part)
		return err
	}
	s.reserve(f.key, f.key.Size-t.bytes)
	f.swap(fresh)
	f.frozen, f.spoilt, f.named = false, false, false
	f.mu.Lock()
	f.table = t
	clear(f.owners) // their chunks were not copied
	f.drops++
	f.durable = min(f.durable, t.bytes)
	f.announce()
	f.mu.Unlock()
	if f.stamp, err = fresh.Stat(); err != nil {
		return err
	}
	f.written, f.meddled = f.stamp.Touched, false
	// The copy is durable before the original goes, and the original is durably
	// gone before anything new is written, since recovery would prefer it.
	if err := f.syncAll(); err != nil {
		return err
	}
	if err := s.unlink(f.Path()); err != nil {
		return err
	}
	if err := s.fs.SyncDir(s.content); err != nil {
		return err
	}
	return f.resetHeader()
}

// copyHeld copies the held pieces and proves the copy, since the original may be
// changing even now.
func (f *File) copyHeld(ctx context.Context, fresh vfs.File) (*table, error) {
	if err := fresh.Truncate(f.key.Size); err != nil {
		return nil, err
	}
	claims := f.table.claims()
	for piece, claim := range claims {
		if claim.Hash.IsZero() {
			continue
		}
		dst := io.NewOffsetWriter(fresh, f.layout.Offset(piece))
		if err := streamPiece(ctx, dst, lenient{f.data}, f.layout, piece); err != nil {
			return nil, err
		}
	}
	return prove(ctx, fresh, f.layout, claims)
}

// lenient reads zeros in place of what cannot be read.
type lenient struct{ io.ReaderAt }

func (l lenient) ReadAt(p []byte, off int64) (int, error) {
	n, _ := l.ReaderAt.ReadAt(p, off)
	clear(p[n:])
	return len(p), nil
}

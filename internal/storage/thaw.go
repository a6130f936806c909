package storage

import (
	"context"
	"io"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// thaw makes a file writable again. Its inode may be a user's file too, so the held pieces move to a fresh one, unless
// reclaim finds that needless. The caller holds changing, syncing and writing, or has not yet shared the file.
func (f *File) thaw(ctx context.Context) error {
	s, part := f.store, f.store.path(f.key, partSuffix)
	inPlace, err := f.reclaim()
	f.setRecord(Record{Key: f.key, Used: now()})
	if err == nil && !inPlace {
		err = f.makeRoomForCopy()
	}
	if err != nil {
		return err
	}
	fresh, err := s.fs.Open(part, vfs.Guard)
	if err != nil {
		return err
	}
	if err = fresh.Truncate(f.key.Size); err == nil && !inPlace {
		err = f.copyHeld(ctx, fresh)
	}
	var t *table
	if err == nil { // The original may be changing even now.
		t, err = prove(ctx, fresh, f.layout, f.table.claims())
	}
	if err != nil {
		_ = fresh.Close()
		if !inPlace {
			_ = s.unlink(part)
		}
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

func (f *File) makeRoomForCopy() error {
	s := f.store
	if err := s.unlink(s.path(f.key, partSuffix)); err != nil {
		return err
	}
	if f.table.bytes == 0 {
		return s.unlink(f.Path()) // nothing to keep, and its space may be needed
	}
	return s.admit(f.key, f.key.Size)
}

func (f *File) copyHeld(ctx context.Context, fresh vfs.File) error {
	for piece, claim := range f.table.claims() {
		if claim.Hash.IsZero() {
			continue
		}
		dst := io.NewOffsetWriter(fresh, f.layout.Offset(piece))
		if err := streamPiece(ctx, dst, lenient{f.data}, f.layout, piece); err != nil {
			return err
		}
	}
	return nil
}

// lenient reads zeros in place of what cannot be read.
type lenient struct{ io.ReaderAt }

func (l lenient) ReadAt(p []byte, off int64) (int, error) {
	n, _ := l.ReaderAt.ReadAt(p, off)
	clear(p[n:])
	return len(p), nil
}

package storage

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Open opens the file that key names, or creates it. Whatever is on disk is
// hashed again, and exactly the pieces that match their recorded claims are held.
// Even a file that was sealed before counts as sealed only after Seal.
//
// It fails with ErrOpen if the key is open already, and with a NoSpace problem if
// the missing pieces would not fit. The context governs only this call.
func (s *Store) Open(ctx context.Context, key source.Key) (*File, error) {
	return s.openFile(ctx, key, false)
}

// Reopen is like Open, for a file that is only to be served to peers, who verify every piece themselves. It fails with
// ErrAbsent instead of creating a file, and needs no room for missing pieces. It does not hash a file whose record is
// Proven, although a later Seal will. A file that was sealed and is still whole is returned sealed.
func (s *Store) Reopen(ctx context.Context, key source.Key) (*File, error) {
	f, err := s.openFile(ctx, key, true)
	if err != nil {
		return nil, err
	}
	if _, sealed := f.Record(); !sealed && f.wasSealed() {
		if _, err := f.Seal(ctx); err != nil && !errors.Is(err, ErrDigest) {
			return nil, errors.Join(err, f.Close())
		}
	}
	return f, nil
}

func (f *File) wasSealed() bool {
	f.changing.Lock()
	defer f.changing.Unlock()
	return f.frozen
}

func (s *Store) openFile(ctx context.Context, key source.Key, serving bool) (*File, error) {
	if !key.Valid() {
		return nil, errcode.New(errcode.Invalid, "%v cannot name a file", key)
	}
	if f, err := s.acquire(ctx, key); err != nil {
		return nil, err
	} else if f != nil {
		return nil, ErrOpen
	}
	f := &File{
		store: s, key: key, layout: key.Layout(),
		stalled: make(chan struct{}, 1), chained: make(chan struct{}, 1), dirty: make(chan struct{}, 1),
		owners: map[int]*Writer{}, record: Record{Key: key},
	}
	f.ctx, f.stop = context.WithCancelCause(context.Background())
	f.closing = sync.OnceValue(f.close)
	if err := f.load(ctx, serving); err != nil {
		f.abandon()
		s.release(key, nil)
		return nil, classify(err)
	}
	f.workers.Go(f.follow)
	f.workers.Go(f.keepDurable)
	s.release(key, f)
	return f, nil
}

// load finds the key's data, or makes it, and builds the table.
func (f *File) load(ctx context.Context, serving bool) error {
	s := f.store
	if err := f.dropIfUnreadable(); err != nil {
		return err
	}
	_, noSealed := s.fs.Stat(f.Path())
	_, noPart := s.fs.Stat(s.path(f.key, partSuffix))
	switch {
	case noSealed == nil:
		f.frozen = true
		// An interrupted seal or repair leaves both, and the sealed one is whole.
		if err := s.unlink(s.path(f.key, partSuffix)); err != nil {
			return err
		}
	case !errors.Is(noSealed, fs.ErrNotExist):
		return noSealed
	case errors.Is(noPart, fs.ErrNotExist):
		if f.frozen = s.borrow(f.key); !f.frozen && serving {
			_ = s.erase(f.key) // in case its data was deleted by hand
			return ErrAbsent
		} else if !f.frozen {
			return f.create()
		}
	}
	if err := f.openFiles(); err != nil {
		return err
	}
	h, _ := f.ledger.header()
	unchanged := f.frozen && h.showsUnchanged(f.stamp, f.key)
	if h.closed != (mark{}) {
		h.closed = mark{}
		_ = f.ledger.putHeader(h) // a full disk must still serve
	}
	if serving && unchanged && f.resume(h) {
		return nil
	}
	if err := f.recover(ctx); err != nil || serving {
		return err
	}
	return s.admit(f.key, f.key.Size-max(f.table.bytes, f.stamp.Allocated))
}

// dropIfUnreadable gives up sealed data that the node may no longer read, so that it can be fetched again.
// That happens when root gives its hard link to another user, and closes it to the rest.
func (f *File) dropIfUnreadable() error {
	data, err := f.store.fs.Open(f.Path(), vfs.Read)
	switch {
	case err == nil:
		return data.Close()
	case errors.Is(err, fs.ErrPermission):
		return f.store.erase(f.key)
	default:
		return nil
	}
}

func (f *File) openFiles() (err error) {
	s := f.store
	if f.ledger.File, err = s.fs.Open(s.path(f.key, ledgerSuffix), vfs.Update); err != nil {
		return err
	}
	if f.frozen {
		f.data, err = s.fs.Open(f.Path(), vfs.Read)
	} else if f.data, err = s.fs.Open(s.path(f.key, partSuffix), vfs.Guard); err == nil {
		err = f.data.Truncate(f.key.Size) // sparse, so instant
		if err == nil && f.layout.Pieces() == 1 {
			// If this write found the disk full, the whole file would have to come from the origin again.
			vfs.Reserve(f.data, f.key.Size)
		}
	}
	if err == nil {
		f.stamp, err = f.data.Stat()
		f.written, f.proven = f.stamp.Touched, time.Now()
	}
	if err != nil || !f.frozen || f.stamp.ReadOnly || f.stamp.Links > 1 {
		return err
	}
	// A crash came between renaming the data and making it read-only. If this fails too, deliveries will be copies
	// instead of links.
	if s.fs.SyncDir(s.content) == nil {
		_ = f.data.Freeze()
	}
	f.stamp, err = f.data.Stat()
	return err
}

// create starts an empty file. Nothing is synced until there is a piece to keep.
func (f *File) create() error {
	if err := f.store.admit(f.key, f.key.Size); err != nil {
		return err
	}
	f.table = newTable(f.layout)
	err := f.store.erase(f.key)
	if err == nil {
		err = f.openFiles()
	}
	if err == nil {
		err = f.resetHeader()
	}
	if err != nil {
		_ = f.store.erase(f.key)
	}
	return err
}

// resetHeader records that the file is not sealed.
func (f *File) resetHeader() error {
	h := header{used: now()}
	f.setRecord(h.record(f.key))
	if err := f.ledger.Truncate(int64(f.layout.Pieces()+1) * entrySize); err != nil {
		return err
	}
	return f.ledger.putHeader(h)
}

// abandon undoes a load that failed.
func (f *File) abandon() {
	f.stop(ErrClosed)
	for _, file := range []vfs.File{f.data, f.ledger.File} {
		if file != nil {
			_ = file.Close()
		}
	}
}

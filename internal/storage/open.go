package storage

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Open opens the file that key names, or creates it. Whatever is on disk is
// checked again, and exactly the pieces that match their recorded claims are held.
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
	if f, found := s.preview(key); found {
		return f, nil
	}
	f, err := s.openFile(ctx, key, true)
	if err != nil {
		return nil, err
	}
	if _, sealed := f.Record(); !sealed && f.wasSealed() {
		if _, err := f.Seal(ctx); err != nil && !errors.Is(err, ErrDigest) && !errors.Is(err, ErrIncomplete) {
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
	if !serving {
		s.announceNew(key)
	}
	f := s.newFile(key)
	err := f.load(ctx, serving)
	// A disk that takes no writes can still serve what it has, and deliver what is whole.
	if err != nil && ctx.Err() == nil && !errors.Is(err, ErrAbsent) && (serving || errors.Is(err, syscall.EROFS)) {
		f.abandon()
		if f = s.newFile(key); f.loadReadOnly(ctx, serving) == nil && (serving || f.frozen && f.table.complete()) {
			err = nil
		}
	}
	if err != nil {
		f.abandon()
		s.release(key, nil)
		return nil, classify(err)
	}
	f.workers.Go(f.follow)
	f.workers.Go(f.keepDurable)
	s.release(key, f)
	return f, nil
}

func (s *Store) newFile(key source.Key) *File {
	f := &File{
		store: s, key: key, layout: key.Layout(),
		stalled: make(chan struct{}, 1), chained: make(chan struct{}, 1), dirty: make(chan struct{}, 1),
		owners: map[int]*Writer{}, aside: faults{}, record: Record{Key: key},
		readBack: make([]time.Time, stripes(key.Layout())), pieceLocks: make([]sync.Mutex, key.Layout().Pieces()),
	}
	f.ctx, f.stop = context.WithCancelCause(context.Background())
	f.closing = sync.OnceValue(f.close)
	return f
}

// load finds the key's data, or makes it, and builds the table.
func (f *File) load(ctx context.Context, serving bool) error {
	s := f.store
	noSealed, noPart := fs.ErrNotExist, fs.ErrNotExist
	// A look for a missing name waits for the directory's lock, which is what limits a release of small files.
	if !indexed(f.key) || s.Has(f.key) {
		_, noSealed = s.fs.Stat(f.Path())
		_, noPart = s.fs.Stat(s.path(f.key, partSuffix))
	}
	if errors.Is(noSealed, fs.ErrNotExist) && errors.Is(noPart, fs.ErrNotExist) {
		noSealed = s.fallBack(f.key)
	}
	switch {
	case noSealed == nil:
		f.frozen = true
		// An interrupted seal or repair leaves both, and the sealed one has all that the other has.
		if !errors.Is(noPart, fs.ErrNotExist) {
			if err := s.unlink(s.path(f.key, partSuffix)); err != nil {
				return err
			}
		}
	case !errors.Is(noSealed, fs.ErrNotExist):
		return noSealed
	case errors.Is(noPart, fs.ErrNotExist):
		if err := s.checkContent(); err != nil {
			return err
		}
		if f.frozen = s.borrow(f.key); !f.frozen && serving {
			_ = s.erase(f.key) // in case its data was deleted by hand
			return ErrAbsent
		} else if !f.frozen {
			return f.create()
		}
	case noPart != nil:
		return noPart
	}
	if err := f.openFiles(); errors.Is(err, fs.ErrPermission) && f.frozen && f.ledger.File != nil && !serving {
		// Root may have given its hard link to another user, and closed it to the rest. The file must be replaced.
		f.data = refused{err: err}
	} else if err != nil {
		return err
	}
	h, _ := f.ledger.header()
	unchanged := f.frozen && h.showsUnchanged(f.stamp, f.key)
	if h.closed != (mark{}) {
		h.closed = mark{}
		_ = f.ledger.putHeader(h) // a full disk must still serve
	}
	f.named = unchanged
	if serving && unchanged && f.resume(h) {
		return nil
	}
	if !f.inherit() {
		if err := f.recover(ctx, serving); err != nil {
			return err
		}
	}
	if serving {
		return nil
	}
	return s.admit(f.key, f.key.Size-max(f.table.bytes, f.stamp.Allocated))
}

// loadReadOnly is load, without a single write or sync.
func (f *File) loadReadOnly(ctx context.Context, serving bool) (err error) {
	s := f.store
	f.readOnly, f.frozen = true, true
	if f.data, err = s.fs.Open(f.Path(), vfs.Read); errors.Is(err, fs.ErrNotExist) {
		f.frozen = false
		f.data, err = s.fs.Open(s.path(f.key, partSuffix), vfs.Read)
	}
	if err != nil {
		return err
	}
	if f.ledger.File, err = s.openLedger(f.key, vfs.Read); err != nil {
		f.ledger.File = refused{err: err} // Whole data can do without.
	}
	if f.stamp, err = f.data.Stat(); err != nil {
		return err
	}
	f.proven = time.Now()
	if h, _ := f.ledger.header(); serving && f.frozen && h.showsUnchanged(f.stamp, f.key) && f.resume(h) {
		return nil
	}
	return f.recover(ctx, true)
}

// leaveReadOnly is reopenWritable for a caller that holds only changing.
func (f *File) leaveReadOnly() error {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.writing.Lock()
	defer f.writing.Unlock()
	return f.reopenWritable()
}

// reopenWritable undoes loadReadOnly. The caller holds changing, syncing and writing.
func (f *File) reopenWritable() error {
	if !f.readOnly {
		return nil
	}
	s := f.store
	file, err := s.openLedger(f.key, vfs.Update)
	if err != nil {
		return err
	}
	if !f.frozen {
		data, err := s.fs.Open(s.path(f.key, partSuffix), vfs.Guard)
		if err != nil {
			return errors.Join(err, file.Close())
		}
		f.swap(data)
		f.spoilt = true // Nobody was watching it.
	}
	_ = f.ledger.Close()
	f.mu.Lock()
	f.ledger.File, f.readOnly = file, false
	f.mu.Unlock()
	return f.ledger.putHeldClaims(f.table) // They may have been salvaged.
}

// refused stands in for a file that could not be opened. It has only the methods that are needed to do without it.
type refused struct {
	vfs.File
	err error
}

func (r refused) ReadAt([]byte, int64) (int, error)  { return 0, r.err }
func (r refused) WriteAt([]byte, int64) (int, error) { return 0, r.err }
func (r refused) Stat() (vfs.Info, error)            { return vfs.Info{}, r.err }
func (refused) Evict()                               {}
func (refused) EvictRange(_, _ int64)                {}
func (r refused) Direct() (vfs.ReadWriterAt, bool)   { return r, false }
func (refused) Close() error                         { return nil }

func (f *File) openFiles() (err error) {
	s := f.store
	if f.ledger.File, err = s.openLedger(f.key, vfs.Update); err != nil {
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
		f.proven, f.allocated = time.Now(), f.stamp.Allocated
	}
	if err != nil || !f.frozen || f.stamp.ReadOnly || f.stamp.Links > 1 {
		return err
	}
	// A crash came between renaming the data and making it read-only. If this fails too, deliveries will be copies
	// instead of links.
	if s.syncNames() == nil {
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
	f.table, f.unread, f.created = newTable(f.layout), true, true
	var err error
	if f.store.Has(f.key) { // Its data was deleted by hand.
		err = f.store.erase(f.key)
	}
	if err == nil {
		err = f.openFiles()
	}
	if err == nil {
		err = f.resetHeader()
	}
	if err != nil {
		_ = f.store.erase(f.key)
		return err
	}
	f.allocate()
	f.useHugePages()
	f.manyWriters.Store(f.direct || f.huge.InUse())
	return nil
}

// resetHeader records that the file is not sealed.
func (f *File) resetHeader() error {
	h := header{used: now()}
	f.setRecord(h.record(f.key))
	if err := f.ledger.Truncate(ledgerLength(f.layout)); err != nil {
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

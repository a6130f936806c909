package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/disk"
	"github.com/kettle-swarm/kettle/internal/problem"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Open opens the file that key names, or creates it. Whatever is on disk is
// hashed again, and exactly the pieces that match their recorded claims are held.
// Even a file that was sealed before counts as sealed only after Seal.
//
// It fails with ErrOpen if the key is open already, and with a NoSpace problem if
// the missing pieces would not fit. The context governs only this call.
func (s *Store) Open(ctx context.Context, key source.Key) (*File, error) {
	if !key.Valid() {
		return nil, problem.New(problem.Invalid, "%v cannot name a file", key)
	}
	if f, err := s.acquire(ctx, key); err != nil {
		return nil, err
	} else if f != nil {
		return nil, ErrOpen
	}
	f := &File{
		store: s, key: key, layout: key.Layout(),
		stalled: make(chan struct{}, 1), chained: make(chan struct{}, 1), dirty: make(chan struct{}, 1),
		owners: map[int]*Writer{},
	}
	f.ctx, f.stop = context.WithCancelCause(context.Background())
	f.closing = sync.OnceValue(f.close)
	if err := f.load(ctx); err != nil {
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
func (f *File) load(ctx context.Context) error {
	s := f.store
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
		if f.frozen = s.borrow(f.key); !f.frozen {
			return f.create()
		}
	}
	if err := f.openFiles(); err != nil {
		return err
	}
	return f.recover(ctx)
}

func (f *File) openFiles() (err error) {
	s := f.store
	if f.ledger.File, err = s.fs.Open(s.path(f.key, ledgerSuffix), disk.Update); err != nil {
		return err
	}
	if f.frozen {
		f.data, err = s.fs.Open(f.Path(), disk.Read)
	} else if f.data, err = s.fs.Open(s.path(f.key, partSuffix), disk.Update); err == nil {
		err = f.data.Truncate(f.key.Size) // sparse, so instant
	}
	if err == nil {
		f.stamp, err = f.data.Stat()
	}
	if err != nil || !f.frozen || f.stamp.ReadOnly || f.stamp.Links > 1 {
		return err
	}
	// A crash cut the seal short. At worst, deliveries will be copies.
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
	f.record = Record{}
	f.store.remember(h.record(f.key))
	if err := f.ledger.Truncate(int64(f.layout.Pieces()+1) * entrySize); err != nil {
		return err
	}
	return f.ledger.putHeader(h)
}

// recover builds the table from what is on disk, and makes it durable.
func (f *File) recover(ctx context.Context) (err error) {
	h, headed := f.ledger.header()
	claims, intact := f.ledger.claims(f.layout.Pieces())
	unclaimed := slices.ContainsFunc(claims, func(c Claim) bool { return c.Hash.IsZero() })
	if unclaimed && (f.frozen || (!headed || !intact) && f.stamp.Allocated >= f.key.Size) {
		f.table = f.salvage(ctx, h)
	}
	if f.table != nil {
		err = f.ledger.putClaims(f.table.claims())
	} else {
		f.table, err = prove(ctx, f.data, f.layout, claims)
	}
	if err != nil {
		return err
	}
	switch {
	case !f.frozen:
		if err = f.store.admit(f.key, min(f.key.Size-f.table.bytes, f.key.Size-f.stamp.Allocated)); err == nil {
			err = f.resetHeader()
		}
	case !f.table.complete() || f.stamp.Size != f.key.Size:
		err = f.thaw(ctx)
	default:
		f.store.remember(h.record(f.key))
	}
	if err != nil {
		return err
	}
	f.announce()
	return f.flush() // what a killed process wrote may still be only in the cache
}

// salvage returns a complete table if the data is whole although its claims are
// lost, and otherwise nil. A URL key has only the seal's digest to go by.
func (f *File) salvage(ctx context.Context, h header) *table {
	if f.key.Kind == source.URL && h.sum.IsZero() {
		return nil
	}
	t, err := survey(ctx, f.data, f.layout)
	sum, _ := t.sum()
	if err != nil || checkDigest(ctx, f.key, f.data, sum) != nil || f.key.Kind == source.URL && sum != h.sum {
		return nil
	}
	return t
}

// abandon undoes a load that failed.
func (f *File) abandon() {
	f.stop(ErrClosed)
	for _, file := range []disk.File{f.data, f.ledger.File} {
		if file != nil {
			_ = file.Close()
		}
	}
}

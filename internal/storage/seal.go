package storage

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Seal verifies the whole file against its key, and makes it read-only and durable at Path. It fails with ErrIncomplete
// unless every piece is held. It fails with ErrDigest, and keeps the pieces, if together they do not match the key's
// digest.
//
// It costs one stat if nothing has touched the sealed data since a recent check, and Distrust has not been called.
// Otherwise it checks the pieces again, and fails with ErrChanged if they differ or ErrUnreadable if one cannot be read,
// until Verify has put that right.
func (f *File) Seal(ctx context.Context) (record Record, err error) {
	err = f.change(ctx, func(ctx context.Context) error {
		if held, _ := f.progress(); held < f.layout.Size {
			return ErrIncomplete
		}
		if err := f.confirm(ctx); err != nil {
			return err
		}
		if _, sealed := f.Record(); !sealed {
			if err := f.seal(ctx); err != nil {
				return err
			}
		}
		if f.key.Kind == source.Pack && !f.readOnly {
			if err := f.unpack(ctx); err != nil {
				return err
			}
		}
		record, _ = f.Record()
		record.Version = Version{f.stamp.Modified, f.stamp.Touched}
		return nil
	})
	if failed, is := errors.AsType[SealWriteError](err); is && f.key.Kind == source.Pack {
		err = failed.error
	}
	return record, err
}

// SealWriteError is a write that failed as a complete file was being sealed, and changed nothing. The pieces are still held, and
// Seal may be tried again. A pack never gives one: the site waits for the files of a pack that stays open and whole.
type SealWriteError struct{ error }

func (e SealWriteError) Unwrap() error { return e.error }

// change runs do with changing held, and a context that also ends with the file.
func (f *File) change(ctx context.Context, do func(context.Context) error) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	if err := f.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.ctx, cancel)()
	err := do(ctx)
	if err != nil && f.Err() != nil {
		return f.Err()
	}
	return classify(err)
}

func (f *File) seal(ctx context.Context) error {
	sum, err := f.awaitSum(ctx)
	if err != nil {
		return err
	}
	h := header{sum: sum, root: manifest.Root(f.layout, f.Layer()), used: now()}
	vouched := f.annex().vouches(f.key, h)
	if !vouched {
		if err := checkDigest(ctx, f.key, checked{f.excerpt(f.data)}, sum); err != nil {
			return err
		}
	}
	var twin string
	if !f.frozen {
		if err := f.leaveReadOnly(); err != nil {
			return SealWriteError{err}
		}
		if twin, _ = f.store.linkTwin(ctx, sum, f.data, f.key.Size, func() bool { return f.store.exclusive(f.key) }); twin != "" {
			defer func() { _ = f.store.unlink(twin) }()
		}
	}
	f.syncing.Lock()
	defer f.syncing.Unlock()
	old, _ := f.ledger.header()
	recorded := old.sum == h.sum && old.root == h.root
	if err := f.ledger.putHeader(h); err != nil && !f.readOnly && !recorded {
		return SealWriteError{err} // but a full disk need not stop a file that was sealed before
	}
	if !vouched {
		f.annex().vouch(f.key, h)
	}
	if !recorded {
		f.SetAudited(0)
	}
	if !f.frozen {
		if err := f.freeze(twin); err != nil {
			return err
		}
	} else if !recorded || !f.named || f.Durable() < f.key.Size {
		if err := f.syncAll(); err != nil {
			return err
		}
	}
	if err := f.confirm(ctx); err != nil {
		return err
	}
	f.setRecord(h.record(f.key))
	if !f.readOnly && !f.created && f.mayHaveSpare() {
		_ = f.store.unlink(f.store.path(f.key, spareSuffix)) // or the next start will
	}
	return nil
}

// awaitSum waits for the whole-file hash of a complete file, and returns it.
func (f *File) awaitSum(ctx context.Context) (manifest.Hash, error) {
	for {
		f.mu.Lock()
		sum, done := f.table.sum()
		f.mu.Unlock()
		if done {
			return sum, nil
		}
		select {
		case <-f.chained:
		case <-ctx.Done():
			return sum, ctx.Err()
		}
	}
}

// freeze renames the data to its sealed name. If twin is set, that file takes the name instead, and the data is
// deleted. The caller holds changing and syncing.
func (f *File) freeze(twin string) error {
	// Sync the data before renaming it. Sealed data that a power cut had left incomplete could only be repaired by a
	// copy.
	if err := f.syncFiles(); err != nil {
		return err
	}
	clear(f.readBack)
	part := f.store.path(f.key, partSuffix)
	if err := f.store.fs.Rename(cmp.Or(twin, part), f.Path()); err != nil {
		return SealWriteError{err}
	}
	f.setFrozen(true)
	if err := f.finishFreeze(part, twin); err != nil {
		return f.fail(err)
	}
	return nil
}

// finishFreeze is the part of freeze that follows the rename.
func (f *File) finishFreeze(part, twin string) error {
	s := f.store
	if twin != "" {
		if err := f.becomeTwin(); err != nil {
			return err
		}
	}
	if err := s.syncNames(); err != nil {
		return err
	}
	f.synced(f.key.Size)
	// The rename is durable now. Before that, a power cut could have brought the old name back for data that was
	// read-only or deleted.
	if twin == "" {
		return f.settle()
	}
	f.proven = time.Time{} // its user may have written to it since the comparison
	err := s.unlink(part)
	if err == nil {
		f.stamp, err = f.data.Stat()
	}
	return err
}

// settle makes the data read-only. The hashes that were computed as it arrived remain valid only if nobody else can
// have written to it so far. Otherwise the next confirm hashes it again.
func (f *File) settle() (err error) {
	f.swapping.Lock()
	defer f.swapping.Unlock()
	f.huge.Close()
	if err := f.data.Freeze(); err != nil {
		return err
	}
	f.stamp, err = f.data.Stat()
	if f.proven = time.Now(); !f.data.Settle() {
		f.proven = time.Time{}
	}
	return err
}

// becomeTwin replaces the data by the inode that has taken its name.
func (f *File) becomeTwin() error {
	data, err := f.store.fs.Open(f.Path(), vfs.Read)
	if err != nil {
		return err
	}
	f.writing.Lock()
	defer f.writing.Unlock()
	f.swap(data)
	return nil
}

// swap replaces the data. The caller holds changing, syncing and writing.
func (f *File) swap(data vfs.File) {
	f.swapping.Lock()
	defer f.swapping.Unlock()
	f.huge.Close()
	_ = f.data.Close() // what matters in it is also in the new data
	f.data, f.allocated, f.huge, f.direct, f.created = data, 0, nil, false, false
}

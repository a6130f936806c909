package storage

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// proofLife is how long a hash of sealed data is relied on. A disk that decays
// moves no timestamp, and a popular file may stay open for weeks.
const proofLife = time.Hour

// Seal proves the whole file against its key, and makes it read-only and durable
// at Path. It fails with ErrIncomplete unless every piece is held, and with
// ErrDigest, keeping the pieces, if they do not add up to the key's digest.
//
// Call it before every delivery. It costs one stat if nothing has touched the
// sealed data since a recent hash. Otherwise it hashes the pieces again, and fails
// with ErrChanged if they differ, until Verify has put that right.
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
		record, _ = f.Record()
		record.Modified = f.stamp.Modified
		return nil
	})
	return record, err
}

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

// confirm makes sure that the data is still what was proven. Its user can write
// to a delivered inode and forge the modification time, so any touch at all, even
// a new link, calls for hashing.
func (f *File) confirm(ctx context.Context) error {
	info, same := f.look()
	if !same {
		return ErrChanged
	}
	if !f.spoilt && (!f.frozen || info == f.stamp && time.Since(f.proven) < proofLife) {
		return nil
	}
	bad, err := f.findBad(ctx)
	if err != nil {
		return err
	}
	if f.spoilt = len(bad) > 0; f.spoilt {
		return ErrChanged
	}
	f.stamp, f.proven = info, time.Now()
	return nil
}

func (f *File) seal(ctx context.Context) error {
	sum, err := f.awaitSum(ctx)
	if err != nil {
		return err
	}
	if err := checkDigest(ctx, f.key, f.data, sum); err != nil {
		return err
	}
	var twin string
	if !f.frozen {
		if twin, _ = f.store.linkTwin(ctx, sum, f.data, f.key.Size); twin != "" {
			defer func() { _ = f.store.unlink(twin) }()
		}
	}
	h := header{sum: sum, root: manifest.Root(f.layout, f.Layer()), used: now()}
	f.syncing.Lock()
	defer f.syncing.Unlock()
	old, _ := f.ledger.header()
	if err := f.ledger.putHeader(h); err != nil && (old.sum != h.sum || old.root != h.root) {
		return err // but a full disk need not stop a file that was sealed before
	}
	if !f.frozen {
		if err := f.freeze(twin); err != nil {
			return f.fail(err)
		}
	} else if err := f.syncAll(); err != nil {
		return err
	}
	if err := f.confirm(ctx); err != nil {
		return err
	}
	f.setRecord(h.record(f.key))
	return nil
}

// awaitSum waits for the frontier of a complete file to cross the last link.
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

// freeze gives the data its sealed name, or gives that name to twin instead. The
// caller holds changing and syncing.
func (f *File) freeze(twin string) error {
	// Data before name: a sealed name with holes could only be repaired by a copy.
	if err := f.syncAll(); err != nil {
		return err
	}
	s, part := f.store, f.store.path(f.key, partSuffix)
	if twin == "" {
		if err := s.fs.Rename(part, f.Path()); err != nil {
			return err
		}
		f.frozen = true
	} else if err := f.becomeTwin(twin); err != nil {
		return err
	}
	if err := s.fs.SyncDir(s.content); err != nil {
		return err
	}
	// Only now can a power cut not bring the old name back, to data that is
	// read-only, or gone.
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

// settle makes the data read-only. The hashes made on its way in stand for it
// only if nobody else can have written to it up to the moment of the stamp.
func (f *File) settle() (err error) {
	f.swapping.Lock()
	defer f.swapping.Unlock()
	if err := f.data.Freeze(); err != nil {
		return err
	}
	f.stamp, err = f.data.Stat()
	if f.proven = time.Now(); !f.data.Settle() {
		f.proven = time.Time{}
	}
	return err
}

func (f *File) becomeTwin(twin string) error {
	if err := f.store.fs.Rename(twin, f.Path()); err != nil {
		return err
	}
	f.frozen = true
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
	_ = f.data.Close() // what matters in it is also in the new data
	f.data = data
}

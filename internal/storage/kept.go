package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: a published file that this machine keeps has an inode that is linked nowhere outside the
// store. Otherwise root, saving over a delivery, would destroy it. File.Isolate establishes this, and Store.Share and
// Store.linkTwin preserve it.

// ErrKept reports that a file may not be linked, because it is kept.
var ErrKept = errors.New("this machine keeps it as part of a published release")

// Exposed reports whether a key's sealed data is missing, or has a link outside the store.
func (s *Store) Exposed(key source.Key) bool {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	info, err := s.fs.Stat(s.path(key, sealedSuffix))
	return err != nil || info.Links > len(s.namesOf(key, info))
}

// Isolate is Seal for a kept file that is sealed already. If the data is exposed, or is still open for writing through
// a link that has been deleted, a reflink or a copy first takes its place. A crash leaves one or the other.
func (f *File) Isolate(ctx context.Context) (Record, error) {
	if err := f.replaceInode(ctx, func() bool { return f.store.Exposed(f.key) || f.data.HasWriter() }); err != nil {
		return Record{}, err
	}
	return f.Seal(ctx)
}

// replaceInode puts a verified reflink or copy in the place of sealed data, if that is needed.
func (f *File) replaceInode(ctx context.Context, needed func() bool) error {
	s := f.store
	return f.change(ctx, func(ctx context.Context) error {
		if !f.frozen || !needed() {
			return nil
		}
		if held, _ := f.progress(); held < f.layout.Size {
			return ErrIncomplete // A copy might lack pieces that were only put aside.
		}
		temp := s.tempPath()
		defer func() { _ = s.unlink(temp) }()
		if err := f.copyTo(ctx, temp); err != nil {
			return err
		}
		if err := f.checkCopy(ctx, temp); err != nil {
			return err
		}
		f.syncing.Lock()
		defer f.syncing.Unlock()
		if err := s.fs.Rename(temp, f.Path()); err != nil {
			return f.fail(err)
		}
		err := errors.Join(f.becomeTwin(), s.syncNames())
		if err == nil {
			f.stamp, err = f.data.Stat()
		}
		if err != nil {
			return f.fail(err)
		}
		f.proven = time.Time{} // so that Seal reads the copy back
		return nil
	})
}

// checkCopy fails unless the file at path has every held piece.
func (f *File) checkCopy(ctx context.Context, path string) error {
	copied, err := f.store.fs.Open(path, vfs.Read)
	if err != nil {
		return err
	}
	defer copied.Close()
	failed, err := f.findFaultsElsewhere(ctx, f.excerpt(copied).checkPiece)
	if err == nil && len(failed) > 0 {
		f.spoilt = true
		return cmp.Or(failed.readError(), ErrChanged)
	}
	return err
}

// reclaim turns sealed data back into the part, so that a repair needs no room. It reports false if someone else may
// have the inode. Twins lose their links, since they have the same damage, so it also does if one is irreplaceable.
func (f *File) reclaim() (bool, error) {
	s := f.store
	s.sharing.Lock()
	defer s.sharing.Unlock()
	info, err := f.data.Stat()
	if err != nil || !f.frozen || f.data.HasWriter() {
		return false, nil //nolint:nilerr // A copy may still work.
	}
	names := s.namesOf(f.key, info)
	needed := func(twin source.Key) bool { return twin != f.key && s.irreplaceable(twin) }
	if !slices.Contains(names, f.key) || info.Links > len(names) || slices.ContainsFunc(names, needed) {
		return false, nil
	}
	for _, twin := range names {
		if twin != f.key {
			err = errors.Join(err, s.unlink(s.path(twin, sealedSuffix)))
		}
	}
	// The mode is durable before the name, or a power cut could leave a part that cannot be written.
	if err := errors.Join(err, f.data.Unfreeze(), syncFile(f.data)); err != nil {
		return false, err
	}
	err = s.fs.Rename(f.Path(), s.path(f.key, partSuffix))
	return err == nil, err
}

// copyTo makes a reflink of the data, or else a copy.
func (f *File) copyTo(ctx context.Context, path string) error {
	if f.store.fs.Clone(f.data, path) == nil {
		return nil
	}
	if err := f.store.Spare(f.key.Size); err != nil {
		return err
	}
	return f.store.spool(ctx, path, io.NewSectionReader(watched{f, f.data}, 0, f.key.Size))
}

package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: the inode of a kept file is linked outside the store only for read-only mounts, and that of an isolated one
// not at all. Otherwise root, saving over a delivery, would destroy it. File.Unshare establishes this, and Store.Share and
// Store.linkTwin preserve it.

// Protection is how far a stored file is kept from users' links. The store does not know why a file is kept.
type Protection int

const (
	// Unprotected is for cache, which deliveries may link.
	Unprotected Protection = iota
	// Unshared is for a kept file, which only read-only mounts may link.
	Unshared
	// Isolated is for a kept file that nothing outside the store may link, and whose keeper watches its inode.
	Isolated
)

// ErrKept reports that a file may not be linked, because it is kept.
var ErrKept = errors.New("it is pinned, added, published or ordered, and saving over a link would destroy the node's copy")

// Kept reports whether the node keeps a key's content, under that key or another. It does no I/O.
func (s *Store) Kept(key source.Key) bool { return slices.ContainsFunc(s.Alike(key), s.Keeps) }

// Keeps reports whether a file is kept under this very key. It does no I/O.
func (s *Store) Keeps(key source.Key) bool { return s.Protection(key) != Unprotected }

func (s *Store) isolated(key source.Key) bool { return s.Protection(key) == Isolated }

// exclusive reports whether the invariant covers a key. An import is covered from before its addition has been recorded.
func (s *Store) exclusive(key source.Key) bool { return s.beingImported(key) || s.Kept(key) }

// Exposed reports whether a key's sealed data is missing, or has a link outside the store. It costs less than Overwritable.
func (s *Store) Exposed(key source.Key) bool {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	info, err := s.fs.Stat(s.path(key, sealedSuffix))
	return err != nil || info.Links > len(s.namesOf(key, info))
}

// Overwritable reports whether somebody may be able to write to a key's sealed data from outside the store: through
// an added original, a delivery, a hold, or a descriptor that has outlived its link.
func (s *Store) Overwritable(key source.Key) bool {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	info, err := s.fs.Stat(s.path(key, sealedSuffix))
	if err != nil {
		return false // There is nothing to protect, or it could not be copied either.
	}
	names := s.namesOf(key, info)
	data, err := os.Open(s.path(key, sealedSuffix))
	if err != nil {
		return info.Links > len(names)
	}
	defer data.Close()
	forVolumes := func(private bool) bool {
		return s.hasAudience(names, Recipient{Private: private, ReadOnlyMount: true}.record(info)) && vfs.HasAccess(data, private) &&
			!slices.ContainsFunc(s.Alike(key), s.isolated)
	}
	return vfs.HasWriter(data) || info.Links > len(names) && !slices.ContainsFunc([]bool{false, true}, forVolumes)
}

// Isolate is Unshare, and then Seal.
func (f *File) Isolate(ctx context.Context) (Record, error) {
	if err := f.Unshare(ctx); err != nil {
		return Record{}, err
	}
	return f.Seal(ctx)
}

// Unshare gives a sealed file that is overwritable an inode that is not: a twin's, or else a verified reflink or copy. A crash
// leaves the old one or the new. Its twins follow it there, unless they are open. It fails with ErrIncomplete if the file
// lacks pieces, and with ErrChanged if one is wrong.
func (f *File) Unshare(ctx context.Context) error {
	s := f.store
	return f.change(ctx, func(ctx context.Context) error {
		if held, _ := f.progress(); held < f.layout.Size {
			return ErrIncomplete // A copy might lack pieces that were only put aside.
		}
		if !f.frozen || !s.Overwritable(f.key) && !f.data.HasWriter() {
			return nil
		}
		twins := s.namesOf(f.key, f.stamp)
		err := f.replaceInode(ctx)
		for _, twin := range twins {
			if err == nil && twin != f.key {
				err = s.follow(ctx, twin, f)
			}
		}
		return err
	})
}

// follow gives a twin the inode of a file, if it is closed.
func (s *Store) follow(ctx context.Context, twin source.Key, f *File) error {
	if open, err := s.acquire(ctx, twin); open != nil || err != nil {
		return err
	}
	defer s.release(twin, nil)
	if !s.IsSealed(twin) {
		return nil
	}
	return errors.Join(s.publish(f.Path(), twin), s.syncNames())
}

// replaceInode is the part of Unshare that is about the file itself. The caller holds changing.
func (f *File) replaceInode(ctx context.Context) error {
	s := f.store
	record, _ := s.Record(f.key)
	temp, _ := s.linkTwin(ctx, record.SHA256, f.data, f.key.Size, func() bool { return true })
	defer func() { _ = s.unlink(temp) }()
	if temp == "" {
		temp = s.tempPath()
		if err := f.copyTo(ctx, temp); err != nil {
			return err
		}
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

// reclaim turns sealed data back into the part, so that a repair needs no room. It reports false for a row, and if someone
// else may have the inode. Twins lose their links, since they have the same damage, so it also does if one is kept by name. After
// an error of the disk they stay, since there may be no damage.
func (f *File) reclaim() (bool, error) {
	s := f.store
	s.sharing.Lock()
	defer s.sharing.Unlock()
	info, err := f.data.Stat()
	if _, isRow := f.data.(packedFile); err != nil || isRow || !f.frozen || f.data.HasWriter() {
		return false, nil //nolint:nilerr // A copy may still work.
	}
	names := s.namesOf(f.key, info)
	needed := func(twin source.Key) bool { return twin != f.key && s.Keeps(twin) }
	if !slices.Contains(names, f.key) || info.Links > len(names) || slices.ContainsFunc(names, needed) {
		return false, nil
	}
	for _, twin := range names {
		if twin != f.key && f.aside.readError() == nil {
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

package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Invariant: a kept file, which is one that no origin could replace, has an inode that is linked nowhere outside the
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
	s := f.store
	err := f.change(ctx, func(ctx context.Context) error {
		if !f.frozen || !s.Exposed(f.key) && !f.data.HasWriter() {
			return nil
		}
		temp := s.tempPath()
		defer func() { _ = s.unlink(temp) }()
		if err := s.duplicate(ctx, temp, f.data, f.key.Size, false); err != nil {
			return err
		}
		f.syncing.Lock()
		defer f.syncing.Unlock()
		err := errors.Join(f.becomeTwin(temp), s.fs.SyncDir(s.content))
		if err == nil {
			f.stamp, err = f.data.Stat()
		}
		if err != nil {
			return f.fail(err)
		}
		f.proven = time.Time{} // so that Seal hashes the copy
		return nil
	})
	if err != nil {
		return Record{}, err
	}
	return f.Seal(ctx)
}

// reclaim turns a kept file's sealed data back into its part, so that a repair needs no room. It reports false if the
// file is not kept, or if someone else may have the inode. Twins lose their links, since they have the same damage.
func (f *File) reclaim() (bool, error) {
	s := f.store
	s.sharing.Lock()
	defer s.sharing.Unlock()
	info, err := f.data.Stat()
	if err != nil || !f.frozen || !s.Kept(f.key) {
		return false, err
	}
	names := s.namesOf(f.key, info)
	if !slices.Contains(names, f.key) || info.Links > len(names) {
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
	return true, s.fs.Rename(f.Path(), s.path(f.key, partSuffix))
}

package storage

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: the inode of a pinned or added file is linked outside the store only for read-only mounts.
// File.Unshare establishes this, and Store.Share and Store.linkTwin preserve it.

// exclusive reports whether the invariant covers a key. An import is covered from before its addition has been recorded.
func (s *Store) exclusive(key source.Key) bool { return s.beingImported(key) || s.Pinned(key) }

// mayTakeInodeOf reports whether a file that is being sealed may become a link to a twin. An import unshares its files itself.
func (f *File) mayTakeInodeOf(twin source.Key) bool {
	s := f.store
	return !s.exclusive(f.key) || s.beingImported(twin) || s.Pinned(twin) && !s.Overwritable(twin)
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
		return s.hasAudience(names, Recipient{Private: private, ReadOnlyMount: true}.record(info)) && vfs.HasAccess(data, private)
	}
	return vfs.HasWriter(data) || info.Links > len(names) && !slices.ContainsFunc([]bool{false, true}, forVolumes)
}

// Unshare gives a sealed file an inode of its own if it is overwritable, as Isolate does. Its twins follow it there,
// unless they are open.
func (f *File) Unshare(ctx context.Context) error {
	s := f.store
	var twins []source.Key
	err := f.replaceInode(ctx, func() bool {
		twins = s.namesOf(f.key, f.stamp)
		return s.Overwritable(f.key)
	})
	for _, twin := range twins {
		if err != nil || twin == f.key || !s.Overwritable(twin) {
			continue
		}
		if open, busy := s.acquire(ctx, twin); open == nil && busy == nil {
			if s.Has(twin) {
				err = errors.Join(s.publish(f.Path(), twin), s.syncNames())
			}
			s.release(twin, nil)
		}
	}
	return classify(err)
}

package storage

import (
	"cmp"
	"io"
	"math"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Quota returns what SetQuota was last given.
func (s *Store) Quota() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.quota
}

// SetQuota makes the store refuse new files that would take the full sizes of all beyond quota. Zero means no limit.
func (s *Store) SetQuota(quota int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quota = quota
}

// SetMargin makes the store refuse new data that would leave the disk less than so many bytes free.
func (s *Store) SetMargin(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.margin = bytes
}

// Size returns the number of files and the sum of their full sizes. Twins count once, and every row of a pack counts, whether or not
// it is a file's data. It does no I/O.
func (s *Store) Size() (files int, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size()
}

func (s *Store) size() (files int, bytes int64) {
	files = s.records.files
	bytes = s.records.bytes + s.packs.bytes.Load()
	for key := range s.unrecorded {
		files, bytes = files+1, bytes+key.Size
	}
	return files, bytes
}

// Admit sets room aside for the pieces that an open file lacks, as Open does, or
// fails with NoSpace. Either way the file keeps what it holds. It ends [File.Shut], which may take as long as a copy.
func (f *File) Admit() error {
	f.changing.Lock() // A close gives the room back after this, never before.
	defer f.changing.Unlock()
	if err := f.Err(); err != nil {
		return err
	}
	if err := f.endShut(); err != nil {
		return classify(err)
	}
	_, info, _ := f.store.statData(f.key)
	f.mu.Lock()
	held := f.table.bytes
	f.mu.Unlock()
	return classify(f.store.admit(f.key, f.key.Size-max(held, info.Allocated)))
}

// Room fails with NoSpace if the disk could not take so many bytes of a file right now.
func (s *Store) Room(key source.Key, bytes int64) error {
	if free, err := s.fs.Free(s.content); err == nil && free < bytes {
		if _, info, _ := s.statData(key); info.Allocated >= key.Size { // A small file gets its blocks when it is opened.
			return nil
		}
		return errcode.New(errcode.NoSpace, "the disk that holds %s is full; free some space, or run `kettle gc`", s.content)
	}
	return nil
}

// Free returns the disk's free space, less what open files have yet to write.
func (s *Store) Free() (int64, error) {
	s.allocating.RLock()
	defer s.allocating.RUnlock()
	free, err := s.fs.Free(s.content)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, bytes := range s.unwritten {
		free -= bytes
	}
	return free, vfs.Problem(err)
}

// Capacity returns the room that the store could take in all, if nothing else on its disk changed.
func (s *Store) Capacity() (evict.Room, error) {
	free, err := s.freeRoom()
	disk := cmp.Or(vfs.Capacity(s.content), math.MaxInt64) // Files that share blocks, or have just gone, count twice below.
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes := s.records.bytes + s.packs.bytes.Load()
	for key, r := range s.records.byKey {
		if r.sum.IsZero() && !r.placed { // It has not all its blocks.
			bytes -= key.Size
		}
	}
	return evict.Room{
		Quota: cmp.Or(s.quota, math.MaxInt64), Disk: min(bytes+free.Disk, disk) - s.margin, Inodes: free.Inodes + int64(s.records.files)*fileInodes,
	}, err
}

// Frees returns the disk space that removing each stored file would give back.
// That is none if a delivered copy shares the data. Twins get equal shares,
// although it takes the removal of them all to free any. A row's room comes back with [Store.Repack].
func (s *Store) Frees() map[source.Key]int64 {
	infos, names := map[source.Key]vfs.Info{}, map[uint64]int{}
	frees := map[source.Key]int64{}
	for _, key := range s.Keys() {
		if at := s.packs.place(key); at != nil {
			frees[key] = key.Size / int64(s.packs.describe(at, vfs.Info{}).Links)
		} else if path, info, ok := s.statData(key); ok && !s.fs.Cloned(path) {
			infos[key] = info
			names[info.Inode]++
		}
	}
	for key, info := range infos {
		if n := names[info.Inode]; info.Links <= n {
			frees[key] = info.Allocated / int64(n)
		}
	}
	return frees
}

// Vanished reports whether a file's data cannot be found on the disk, whatever its record says.
func (s *Store) Vanished(key source.Key) bool {
	_, _, found := s.statData(key)
	return !found && key.Size > 0
}

func (s *Store) statData(key source.Key) (path string, info vfs.Info, ok bool) {
	for _, suffix := range []string{sealedSuffix, partSuffix} {
		if info, err := s.fs.Stat(s.path(key, suffix)); err == nil {
			return s.path(key, suffix), info, true
		}
	}
	return "", info, false
}

// HasReflinks reports whether a copy of a stored file can share its blocks. It tries, with an empty file.
func (s *Store) HasReflinks() bool {
	original := s.tempPath()
	defer func() { _ = s.unlink(original) }()
	file, err := s.fs.Open(original, vfs.Update)
	if err != nil {
		return false
	}
	defer file.Close()
	return s.CanClone(file)
}

// CanClone reports whether the store can take in a file by reflink. It tries.
func (s *Store) CanClone(file io.ReaderAt) bool {
	clone := s.tempPath()
	defer func() { _ = s.unlink(clone) }()
	return s.fs.Clone(file, clone) == nil
}

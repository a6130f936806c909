package store

import (
	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/disk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/problem"
	"github.com/kettle-swarm/kettle/internal/source"
)

// SetQuota makes Open refuse a new file that would take the full sizes of all
// files beyond quota. Zero means no limit. Imports are not held to it.
func (s *Store) SetQuota(quota int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quota = quota
}

// Size returns the number of files and the sum of their full sizes. Twins count
// once. It does no I/O.
func (s *Store) Size() (files int, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size()
}

func (s *Store) size() (files int, bytes int64) {
	seen := map[manifest.Hash]bool{}
	for key, r := range s.records {
		if !r.Sealed || r.SHA256.IsZero() || !seen[r.SHA256] {
			seen[r.SHA256], files, bytes = true, files+1, bytes+key.Size
		}
	}
	for key := range s.reserved {
		if _, counted := s.records[key]; !counted {
			files, bytes = files+1, bytes+key.Size
		}
	}
	return files, bytes
}

// overQuota returns by how much a new file would pass the quota. A file that is
// stored in part may always be finished. The caller holds mu.
func (s *Store) overQuota(key source.Key) int64 {
	if _, stored := s.records[key]; stored || s.quota == 0 {
		return 0
	}
	_, bytes := s.size()
	return bytes + key.Size - s.quota
}

func (s *Store) checkQuota(key source.Key) error {
	if !key.Valid() || s.overQuota(key) <= 0 {
		return nil
	}
	return problem.New(problem.NoSpace, "%s more would pass the --quota of %s",
		humanize.IBytes(uint64(key.Size)), humanize.IBytes(uint64(s.quota)))
}

// Free returns the disk's free space, less what open files have yet to write.
func (s *Store) Free() (int64, error) {
	free, err := s.fs.Free(s.content)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, bytes := range s.reserved {
		free -= bytes
	}
	return free, disk.Problem(err)
}

// Shortage returns by how much the quota and the disk are too small to hold the
// whole of key, which may be zero. Where there is room the number is not positive.
func (s *Store) Shortage(key source.Key) (quota, space int64, err error) {
	free, err := s.Free()
	space = key.Size - free
	if _, info, ok := s.statData(key); ok {
		space -= info.Allocated
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.overQuota(key), space, err
}

// Frees returns the disk space that removing each stored file would give back.
// That is none if a delivered copy shares the data. Twins get equal shares,
// although it takes the removal of them all to free any.
func (s *Store) Frees() map[source.Key]int64 {
	infos, names := map[source.Key]disk.Info{}, map[uint64]int{}
	for _, r := range s.Inventory() {
		if path, info, ok := s.statData(r.Key); ok && !s.fs.Cloned(path) {
			infos[r.Key] = info
			names[info.Inode]++
		}
	}
	frees := map[source.Key]int64{}
	for key, info := range infos {
		if n := names[info.Inode]; info.Links <= n {
			frees[key] = info.Allocated / int64(n)
		}
	}
	return frees
}

func (s *Store) statData(key source.Key) (path string, info disk.Info, ok bool) {
	if !key.Valid() {
		return "", info, false
	}
	for _, suffix := range []string{sealedSuffix, partSuffix} {
		if info, err := s.fs.Stat(s.path(key, suffix)); err == nil {
			return s.path(key, suffix), info, true
		}
	}
	return "", info, false
}

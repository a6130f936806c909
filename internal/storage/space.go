package storage

import (
	"io"
	"maps"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Quota returns what SetQuota was last given.
func (s *Store) Quota() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.quota
}

// SetQuota makes Open refuse a new file that would take the full sizes of all
// files beyond quota. Zero means no limit. Whoever imports must check it.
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

// AddMargin raises the margin by so many bytes, until undo is called.
func (s *Store) AddMargin(bytes int64) (undo func()) {
	add := func(bytes int64) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.cushion += bytes
	}
	add(bytes)
	return func() { add(-bytes) }
}

// headroom returns what downloads must leave free above the margin, given what each has yet to write. It is for their
// ledgers and last blocks, and a release's listing. Those would otherwise take the disk below the margin, and a file that
// had just arrived would be evicted. The caller holds mu.
func (s *Store) headroom(unwritten map[source.Key]int64) (room int64) {
	const (
		fixed   = 256 << 10
		perFile = 12 << 10
	)
	var files int
	var repair bool
	for key, bytes := range unwritten {
		if bytes > 0 {
			files, repair = files+1, s.needsCopy[key]
			room += perFile + bytes/manifest.MinPieceLength*entrySize
		}
	}
	if s.margin > 0 && files > 0 {
		return room + fixed
	}
	if files == 1 && repair { // It has its ledger.
		return 0
	}
	return room
}

// Size returns the number of files and the sum of their full sizes. Twins count
// once. It does no I/O.
func (s *Store) Size() (files int, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size()
}

func (s *Store) size() (files int, bytes int64) {
	files = s.records.files
	bytes = s.records.bytes
	for key := range s.reserved {
		if !s.records.has(key) {
			files, bytes = files+1, bytes+key.Size
		}
	}
	return files, bytes
}

// overQuota returns by how much new files would pass the quota. The caller holds mu.
func (s *Store) overQuota(keys ...source.Key) int64 {
	if s.quota == 0 {
		return 0
	}
	_, bytes := s.size()
	counted := map[source.Key]bool{}
	for _, key := range keys {
		if _, open := s.reserved[key]; !s.records.has(key) && !open && !counted[key] {
			bytes += key.Size
			counted[key] = true
		}
	}
	return bytes - s.quota
}

// checkQuota fails if a new file would exceed the quota. A file that is partly stored may always be finished. The
// caller holds mu.
func (s *Store) checkQuota(key source.Key) error {
	if s.records.has(key) || !key.Valid() || s.overQuota(key) <= 0 {
		return nil
	}
	return errcode.New(errcode.NoSpace, "%s more would pass the --quota of %s",
		humanize.IBytes(uint64(key.Size)), humanize.IBytes(uint64(s.quota)))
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

// Spare fails with NoSpace unless so many bytes fit beside the margin, and beside what open files have yet to write.
func (s *Store) Spare(bytes int64) error { return classify(s.admit(source.Key{}, bytes)) }

// Free returns the disk's free space, less what open files have yet to write.
func (s *Store) Free() (int64, error) {
	free, err := s.fs.Free(s.content)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, bytes := range s.reserved {
		free -= bytes
	}
	return free, vfs.Problem(err)
}

// Shortage returns by how much the quota and the disk are too small to hold the
// given files whole, beside the rest and the margin. Where there is room the number is not positive.
func (s *Store) Shortage(keys ...source.Key) (quota, space int64, err error) {
	unwritten := map[source.Key]int64{}
	for _, key := range keys {
		_, info, _ := s.statData(key)
		unwritten[key] = max(key.Size-info.Allocated, 0)
	}
	free, err := s.fs.Free(s.content)
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.Copy(unwritten, s.reserved)
	for _, key := range keys {
		if s.needsCopy[key] {
			unwritten[key] = key.Size
		}
	}
	for _, bytes := range unwritten {
		space += bytes
	}
	if len(keys) > 0 {
		space += s.headroom(unwritten)
	}
	return s.overQuota(keys...), space + s.margin + s.cushion - free, vfs.Problem(err)
}

// Frees returns the disk space that removing each stored file would give back.
// That is none if a delivered copy shares the data. Twins get equal shares,
// although it takes the removal of them all to free any.
func (s *Store) Frees() map[source.Key]int64 {
	infos, names := map[source.Key]vfs.Info{}, map[uint64]int{}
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
	return s.CanShare(file, false)
}

// CanShare reports whether the store can take in a file by reflink or, if mayLink is set, by hard link. It tries.
func (s *Store) CanShare(file io.ReaderAt, mayLink bool) bool {
	clone := s.tempPath()
	defer func() { _ = s.unlink(clone) }()
	return s.fs.Share(file, clone, mayLink) == nil
}

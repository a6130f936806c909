package storage

import (
	"errors"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

const (
	// inodesPerFile are for a file's data, ledger and mark, and for its audience or its delivery.
	inodesPerFile = 4
	// spareInodes are left for listings and the node's other records.
	spareInodes = 16
)

// InodeShortage returns how many inodes the disk lacks to take those of some files that are new. Where there are enough, the number
// is not positive.
func (s *Store) InodeShortage(keys ...source.Key) int64 {
	var need int64
	for _, key := range keys {
		if !s.Has(key) {
			need += inodesPerFile
		}
	}
	free, counted := s.fs.FreeInodes(s.content)
	if need == 0 || !counted || free == 0 && s.canCreate() { // Some network filesystems always say that they have none.
		return 0
	}
	return need + spareInodes - free
}

func (s *Store) canCreate() bool {
	temp := s.tempPath()
	file, err := s.fs.Open(temp, vfs.Update)
	if err == nil {
		_, _ = file.Close(), s.unlink(temp)
	}
	return !errors.Is(err, syscall.ENOSPC)
}

func (s *Store) checkInodes(key source.Key) error {
	if s.InodeShortage(key) <= 0 {
		return nil
	}
	return errcode.New(errcode.NoSpace, "the disk that holds %s is out of inodes; remove some files", s.content)
}

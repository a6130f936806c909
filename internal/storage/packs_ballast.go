package storage

import (
	"errors"
	"path/filepath"
	"sync"

	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A row's room comes back only once the rest of its pack has been copied, and whatever frees space must work on a full disk. So a store
// that has packs keeps a file of unused blocks, and gives those up while it repacks.

// ballastSize is enough for a pack, and for the names of its files' marks.
const ballastSize = pack.MaxSize + 128<<10

type ballast struct {
	mu   sync.Mutex
	held bool
}

func (s *Store) ballastPath() string { return filepath.Join(filepath.Dir(s.content), "ballast") }

// findBallast is called as the store opens.
func (s *Store) findBallast() {
	info, err := s.fs.Stat(s.ballastPath())
	if s.ballast.held = err == nil && info.Allocated >= ballastSize; err == nil && !s.ballast.held {
		_ = s.unlink(s.ballastPath())
	}
}

// KeepBallast sets aside the room that [Store.Repack] needs, if the store has packs and nobody else has reserved that room. Otherwise it
// gives the room back.
func (s *Store) KeepBallast() {
	s.packing.RLock() // Repack may have borrowed it.
	defer s.packing.RUnlock()
	s.keepBallast()
}

// keepBallast is KeepBallast for a caller that holds packing.
func (s *Store) keepBallast() {
	s.ballast.mu.Lock()
	defer s.ballast.mu.Unlock()
	if s.packs.bytes.Load() == 0 {
		s.ballast.held = s.ballast.held && s.unlink(s.ballastPath()) != nil
	} else if !s.ballast.held && s.Spare(ballastSize) == nil {
		s.takeBallast()
	}
}

// takeBallast makes the file. The caller holds ballast.mu.
func (s *Store) takeBallast() {
	file, err := s.fs.Open(s.ballastPath(), vfs.Update)
	if err == nil {
		err = errors.Join(file.Truncate(ballastSize), file.Allocate(ballastSize), file.Close())
	}
	if s.ballast.held = err == nil; err != nil {
		_ = s.unlink(s.ballastPath())
	}
}

// lendBallast gives up the ballast if the disk is short of room, until the result is called. The caller holds packing.
func (s *Store) lendBallast() (takeBack func()) {
	s.ballast.mu.Lock()
	defer s.ballast.mu.Unlock()
	if !s.ballast.held || s.hasFree(2*ballastSize) || s.unlink(s.ballastPath()) != nil {
		return func() {}
	}
	return func() {
		s.ballast.mu.Lock()
		defer s.ballast.mu.Unlock()
		s.takeBallast()
	}
}

func (s *Store) hasRoomToRepack() bool {
	s.ballast.mu.Lock()
	defer s.ballast.mu.Unlock()
	return s.ballast.held || s.hasFree(ballastSize)
}

func (s *Store) hasFree(bytes int64) bool {
	free, err := s.freeRoom()
	return err == nil && free.Disk >= bytes && free.Inodes >= inodeSlack
}

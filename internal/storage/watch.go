package storage

import (
	"io"
	"slices"
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Hashing or copying a large file takes minutes, and adds no piece. A watch tells that from a disk that hangs.

// Watch follows the store's own work on some files, until stop is called. Moved reports whether the store has read any of
// them to check or copy it, since the last call.
func (s *Store) Watch(keys []source.Key) (moved func() bool, stop func()) {
	flag := new(atomic.Bool)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.watches == nil {
		s.watches = map[source.Key][]*atomic.Bool{}
	}
	for _, key := range keys {
		s.watches[key] = append(s.watches[key], flag)
	}
	return func() bool { return flag.Swap(false) }, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, key := range keys {
			s.watches[key] = slices.DeleteFunc(s.watches[key], func(other *atomic.Bool) bool { return other == flag })
			if len(s.watches[key]) == 0 {
				delete(s.watches, key)
			}
		}
	}
}

// watched is a file's data, whose reads count as work on it.
type watched struct {
	file *File
	data io.ReaderAt
}

func (w watched) ReadAt(p []byte, offset int64) (int, error) {
	n, err := w.data.ReadAt(p, offset)
	if n > 0 && !Small(w.file.key.Size) {
		w.file.noteWork()
	}
	return n, err
}

// noteWork tells the file's watches that some of it has been read.
func (f *File) noteWork() {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	for _, flag := range f.store.watches[f.key] {
		flag.Store(true)
	}
}

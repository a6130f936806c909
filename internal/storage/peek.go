package storage

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Len returns how many files are stored, whole or in part. It does no I/O.
func (s *Store) Len() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.records.byKey)
}

// SealedFiles returns the records of the sealed files of at least some size, in no order. It does no I/O.
func (s *Store) SealedFiles(minSize int64) []Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	var records []Record
	for key, packed := range s.records.byKey {
		if !packed.sum.IsZero() && key.Size >= minSize && key.Kind != source.Pack {
			records = append(records, packed.unpack(key))
		}
	}
	return records
}

// Peek fills p from a sealed file, open or not. It verifies nothing, so the caller must check whatever it makes of
// the bytes. It keeps nothing open and does not count as a use, so it never stands in the way of an eviction.
func (s *Store) Peek(key source.Key, p []byte, offset int64) error {
	data, err := s.fs.Open(s.path(key, sealedSuffix), vfs.Read)
	if err != nil {
		return err
	}
	defer data.Close()
	if n, err := data.ReadAt(p, offset); n < len(p) {
		return err
	}
	return nil
}

// Layer returns the piece hashes of a small or open file, or nil unless they have the given root. It does no I/O.
func (s *Store) Layer(key source.Key, root manifest.Hash) []manifest.Hash {
	if key.Layout().Pieces() == 1 {
		return []manifest.Hash{root}
	}
	s.mu.Lock()
	f := s.open[key]
	s.mu.Unlock()
	if f == nil {
		return nil
	}
	if layer := f.Layer(); manifest.Root(f.layout, layer) == root {
		return layer
	}
	return nil
}

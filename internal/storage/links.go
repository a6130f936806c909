package storage

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// PeekStarts returns the [Claim.Start] of each piece of a sealed file. With them, a reader can check the pieces against the file's SHA-256
// in any order. Like Peek, it verifies nothing.
func (s *Store) PeekStarts(key source.Key) ([]manifest.Hash, error) {
	pieces := key.Layout().Pieces()
	if pieces <= 1 {
		return []manifest.Hash{manifest.Hash(sha256x.Initial())}[:pieces], nil
	}
	file, err := s.openLedger(key, vfs.Read)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	claims, _, err := ledger{file}.readClaims(pieces)
	starts := make([]manifest.Hash, pieces)
	for piece, claim := range claims {
		starts[piece] = manifest.Hash(claim.Start)
	}
	return starts, err
}

// PeekMidstates is [File.Midstates] for a sealed file, open or not.
func (s *Store) PeekMidstates(key source.Key, piece int) []byte {
	if key.Layout().Pieces() <= 1 {
		return nil
	}
	file, err := s.openLedger(key, vfs.Read)
	if err != nil {
		return nil
	}
	defer file.Close()
	return s.annexOf(file, key.Layout()).midstates(piece)
}

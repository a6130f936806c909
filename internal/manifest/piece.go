package manifest

import (
	"crypto/sha256"
	"hash"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
)

// PieceHasher computes the hash of one piece: its entry in the piece layer, or
// the pieces root when the file has a single piece. Writes may have any size,
// but long runs of whole blocks are the fastest.
type PieceHasher struct {
	layout Layout
	leaves [][sha256.Size]byte
	// block holds the first filled bytes of an unfinished block.
	// Invariant: 0 <= filled < BlockLength.
	block  hash.Hash
	filled int
}

// NewPieceHasher returns a hasher for any piece of a file with that layout.
func NewPieceHasher(layout Layout) *PieceHasher {
	return &PieceHasher{layout: layout, block: sha256.New()}
}

// Write adds the next bytes of the piece. It never fails.
func (h *PieceHasher) Write(p []byte) (int, error) {
	h.add(p)
	return len(p), nil
}

// grow returns room for n more leaves.
func (h *PieceHasher) grow(n int) [][sha256.Size]byte {
	have := len(h.leaves)
	h.leaves = slices.Grow(h.leaves, n)[:have+n]
	return h.leaves[have:]
}

func (h *PieceHasher) add(p []byte) {
	if h.filled > 0 {
		p = h.fill(p)
	}
	if blocks := len(p) / BlockLength; blocks > 0 {
		sha256x.Leaves(h.grow(blocks), p[:blocks*BlockLength])
		p = p[blocks*BlockLength:]
	}
	h.fill(p)
}

// fill adds what fits to the unfinished block, and returns the rest.
func (h *PieceHasher) fill(p []byte) []byte {
	n := min(len(p), BlockLength-h.filled)
	h.block.Write(p[:n])
	if h.filled += n; h.filled == BlockLength {
		h.leaves = append(h.leaves, Hash(h.block.Sum(nil)))
		h.block.Reset()
		h.filled = 0
	}
	return p[n:]
}

// Sum returns the hash of the bytes written since the last Reset, or the zero
// Hash if there were none. It does not change the hasher's state.
func (h *PieceHasher) Sum() Hash {
	leaves := make([]Hash, len(h.leaves), len(h.leaves)+1)
	for i, leaf := range h.leaves {
		leaves[i] = leaf
	}
	if h.filled > 0 {
		leaves = append(leaves, Hash(h.block.Sum(nil)))
	}
	if len(leaves) == 0 {
		return Hash{}
	}
	// A lone piece is padded only to a power of two. Surplus bytes make the
	// tree taller, so that they can never be ignored.
	level := levelsAbove(len(leaves))
	if h.layout.Pieces() > 1 {
		level = max(level, h.layout.pieceLevel())
	}
	return climb(leaves, 0, level)[0]
}

// Reset prepares the hasher for another piece of the same file.
func (h *PieceHasher) Reset() {
	h.leaves = h.leaves[:0]
	h.block.Reset()
	h.filled = 0
}

// HashPiece returns the hash of a piece that is wholly in memory.
func HashPiece(layout Layout, piece []byte) Hash {
	h := NewPieceHasher(layout)
	h.add(piece)
	return h.Sum()
}

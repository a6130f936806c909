package manifest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/digest"
)

func TestAdvanceMatchesSeparatePasses(t *testing.T) {
	piece := make([]byte, 37*BlockLength+digest.BlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(piece)
	var layout Layout
	layout.Size, layout.PieceLength = int64(len(piece)), 64*BlockLength
	for _, size := range []int{digest.BlockSize, BlockLength, 3 * BlockLength / 2, 16 * BlockLength} {
		h, state := NewPieceHasher(layout), digest.Initial()
		for chunk := range slices.Chunk(piece, size) {
			state = h.Advance(state, chunk)
		}
		if h.Sum() != HashPiece(layout, piece) {
			t.Errorf("chunks of %d bytes: wrong piece hash", size)
		}
		if state != digest.Advance(digest.Initial(), piece) {
			t.Errorf("chunks of %d bytes: wrong state", size)
		}
	}
}

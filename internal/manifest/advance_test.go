package manifest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
)

func TestAdvanceMatchesSeparatePasses(t *testing.T) {
	piece := make([]byte, 37*BlockLength+sha256x.BlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(piece)
	var layout Layout
	layout.Size, layout.PieceLength = int64(len(piece)), 64*BlockLength
	for _, size := range []int{sha256x.BlockSize, BlockLength, 3 * BlockLength / 2, 16 * BlockLength} {
		h, state := NewPieceHasher(layout), sha256x.Initial()
		for chunk := range slices.Chunk(piece, size) {
			state = h.Advance(state, chunk)
		}
		if h.Sum() != HashPiece(layout, piece) {
			t.Errorf("chunks of %d bytes: wrong piece hash", size)
		}
		if state != sha256x.Advance(sha256x.Initial(), piece) {
			t.Errorf("chunks of %d bytes: wrong state", size)
		}
	}
}

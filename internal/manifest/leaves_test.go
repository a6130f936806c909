package manifest

import (
	"math/rand/v2"
	"testing"
)

func TestOnlyThePiecesOwnLeavesMatch(t *testing.T) {
	for _, size := range []int64{1, BlockLength, 3*BlockLength + 1, MinPieceLength, MinPieceLength + 1, 3*MinPieceLength - BlockLength} {
		data, layout := make([]byte, size), LayoutOf(size)
		rand.NewChaCha8([32]byte{}).Read(data)
		for piece := range layout.Pieces() {
			bytes := data[layout.Offset(piece):][:layout.Length(piece)]
			hash, leaves := HashPiece(layout, bytes), AppendLeaves(nil, bytes)
			if !LeavesMatch(layout, piece, hash, leaves) {
				t.Errorf("size %d, piece %d: its leaves do not match", size, piece)
			}
			padded := LeavesMatch(layout, piece, hash, append(leaves, Hash{}))
			if leaves[len(leaves)-1][0]++; padded || LeavesMatch(layout, piece, hash, leaves) {
				t.Errorf("size %d, piece %d: other leaves match", size, piece)
			}
		}
	}
}

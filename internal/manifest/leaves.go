package manifest

import (
	"crypto/sha256"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
)

// AppendLeaves appends the hashes of some blocks. Only a file's last block may be short.
func AppendLeaves(leaves []Hash, blocks []byte) []Hash {
	whole := make([][sha256.Size]byte, len(blocks)/BlockLength)
	sha256x.Leaves(whole, blocks[:len(whole)*BlockLength])
	for _, leaf := range whole {
		leaves = append(leaves, leaf)
	}
	if rest := blocks[len(whole)*BlockLength:]; len(rest) > 0 {
		leaves = append(leaves, sha256.Sum256(rest))
	}
	return leaves
}

// LeavesMatch reports whether some hashes are those of the blocks of a piece that has the given hash.
func LeavesMatch(layout Layout, piece int, hash Hash, leaves []Hash) bool {
	if int64(len(leaves)) != (layout.Length(piece)+BlockLength-1)/BlockLength {
		return false
	}
	level := layout.pieceLevel()
	if layout.Pieces() == 1 {
		level = levelsAbove(len(leaves))
	}
	return climb(slices.Clone(leaves), 0, level)[0] == hash
}

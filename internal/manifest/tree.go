package manifest

import (
	"crypto/sha256"
	"math/bits"
	"slices"
)

// Root returns a file's pieces root from the hashes of all its pieces, as a
// PieceHasher gives them. An empty file has no tree, and gets the zero Hash.
func Root(layout Layout, pieces []Hash) Hash {
	if len(pieces) == 0 {
		return Hash{}
	}
	from := layout.pieceLevel()
	return climb(slices.Clone(pieces), from, from+levelsAbove(len(pieces)))[0]
}

// pieceLevel is the level of the tree at which one hash spans a whole piece.
// Leaves are level 0.
func (l Layout) pieceLevel() int { return levelsAbove(int(l.PieceLength / BlockLength)) }

// levelsAbove returns how many levels it takes to join n >= 1 nodes into one.
func levelsAbove(n int) int { return bits.Len(uint(n - 1)) }

// climb turns the nodes of one level into those of a higher one, in place. A
// node without a right sibling is joined with a subtree of zero leaves, which
// equals padding the leaves without ever storing the padding.
func climb(nodes []Hash, from, to int) []Hash {
	var padding Hash
	for range from {
		padding = parent(padding, padding)
	}
	for range to - from {
		for i := 0; i < len(nodes); i += 2 {
			right := padding
			if i+1 < len(nodes) {
				right = nodes[i+1]
			}
			nodes[i/2] = parent(nodes[i], right)
		}
		nodes = nodes[:(len(nodes)+1)/2]
		padding = parent(padding, padding)
	}
	return nodes
}

func parent(left, right Hash) Hash {
	var pair [2 * sha256.Size]byte
	copy(pair[:], left[:])
	copy(pair[sha256.Size:], right[:])
	return sha256.Sum256(pair[:])
}

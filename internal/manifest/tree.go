package manifest

import (
	"crypto/sha256"
	"errors"
	"fmt"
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

// Coarsen turns the hashes of consecutive pieces into those of longer pieces of
// the same file. The run must start where a longer piece starts, and end where
// one ends.
func Coarsen(from Layout, pieces []Hash, pieceLength int64) []Hash {
	if len(pieces) == 0 {
		return nil
	}
	to := Layout{Size: from.Size, PieceLength: pieceLength}
	if to.Pieces() == 1 {
		return []Hash{Root(from, pieces)}
	}
	return slices.Clone(climb(slices.Clone(pieces), from.pieceLevel(), to.pieceLevel()))
}

// checkPieces reports whether every piece of the layout has a hash.
func checkPieces(layout Layout, pieces []Hash) error {
	if err := checkSize(layout.Size); err != nil {
		return err
	}
	if len(pieces) != layout.Pieces() {
		return fmt.Errorf("a file of %d bytes has %d pieces, not %d", layout.Size, layout.Pieces(), len(pieces))
	}
	if i := slices.Index(pieces, Hash{}); i >= 0 {
		return fmt.Errorf("the hash of piece %d is missing", i)
	}
	return nil
}

// checkLayer reports whether the pieces are those of the file with that root.
func checkLayer(layout Layout, root Hash, pieces []Hash) error {
	if err := checkPieces(layout, pieces); err != nil {
		return err
	}
	if Root(layout, pieces) != root {
		return errors.New("the piece hashes do not lead to the pieces root")
	}
	return nil
}

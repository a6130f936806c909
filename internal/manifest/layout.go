// Package manifest derives the canonical BitTorrent v2 description of a file or
// a release. Everything here is a pure function of content and paths.
package manifest

import (
	"fmt"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
)

// Sizes fixed by the specification.
const (
	BlockLength    = 16 << 10
	MinPieceLength = 256 << 10
	MaxPieceLength = 16 << 20

	// MaxSize is the size of the largest file that has a manifest.
	MaxSize = 4 << 40

	// pieceTarget is how many pieces a file may have before they grow.
	pieceTarget = 1024
)

// Layout is how a file divides into pieces. It follows from the size alone.
type Layout struct {
	Size        int64
	PieceLength int64
}

// LayoutOf returns the layout of a file of the given size.
func LayoutOf(size int64) Layout {
	length := int64(MinPieceLength)
	for length < MaxPieceLength && length*pieceTarget < size {
		length *= 2
	}
	return Layout{Size: size, PieceLength: length}
}

// Pieces returns the number of pieces. An empty file has none.
func (l Layout) Pieces() int {
	return int((l.Size + l.PieceLength - 1) / l.PieceLength)
}

// Offset returns where a piece starts.
func (l Layout) Offset(piece int) int64 { return int64(piece) * l.PieceLength }

// Length returns a piece's length. Only the last can be short.
func (l Layout) Length(piece int) int64 {
	return min(l.PieceLength, l.Size-l.Offset(piece))
}

// ChunkLength returns how much of a piece is best hashed, stored and sent at a time. It divides PieceLength.
func (l Layout) ChunkLength() int64 { return min(l.PieceLength, chunk.MaxLength) }

// MidstatesLength returns the length of a whole piece's midstates; see Linker.
func (l Layout) MidstatesLength() int { return int(l.PieceLength) / l.stride() * sha256x.StateSize }

// stride is the distance between midstates.
func (l Layout) stride() int { return int(l.ChunkLength()) / sha256x.Lanes }

// ReleaseLayoutOf returns the layout of a file as a member of a release.
func ReleaseLayoutOf(size int64) Layout {
	return Layout{Size: size, PieceLength: MaxPieceLength}
}

func checkSize(size int64) error {
	if size < 0 || size > MaxSize {
		return fmt.Errorf("a size of %d bytes is outside 0 to 4 TiB", size)
	}
	return nil
}

package storage

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// newExcerpt has pieces of several chunks, as only a large file really would.
func newExcerpt(size int64) (Excerpt, []byte) {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(data)
	f := Excerpt{Data: bytes.NewReader(data), Layout: manifest.Layout{Size: size, PieceLength: 4 * spanLength}}
	for piece := range slices.Chunk(data, int(f.Layout.PieceLength)) {
		f.Layer = append(f.Layer, manifest.HashPiece(f.Layout, piece))
	}
	return f, data
}

func TestCopy(t *testing.T) {
	f, data := newExcerpt(9*spanLength + 1)
	edges := []int64{0, 1, spanLength, 4*spanLength - 1, 4*spanLength + 1, 9 * spanLength, f.Layout.Size}
	for i, start := range edges {
		for _, end := range edges[i:] {
			var got bytes.Buffer
			if n, err := f.Copy(&got, start, end); err != nil || n != end-start || !bytes.Equal(got.Bytes(), data[start:end]) {
				t.Errorf("%d to %d: %d bytes, %v", start, end, n, err)
			}
		}
	}
}

type writerFunc func([]byte)

func (w writerFunc) Write(p []byte) (int, error) {
	w(p)
	return len(p), nil
}

func TestNoChangedByteIsWritten(t *testing.T) {
	// The change comes with the first write: after its piece was proven, or before.
	for _, at := range []int64{2 * spanLength, 7 * spanLength} {
		f, data := newExcerpt(9 * spanLength)
		want, got := slices.Clone(data), []byte{}
		n, err := f.Copy(writerFunc(func(p []byte) { got, data[at] = append(got, p...), ^want[at] }), 0, f.Layout.Size)
		bad, ok := errors.AsType[*BadPieceError](err)
		if !ok || bad.Piece != int(at/f.Layout.PieceLength) || n > at || !bytes.Equal(got, want[:n]) {
			t.Errorf("byte %d changed: %d bytes, %v", at, n, err)
		}
	}
}

func BenchmarkCopy(b *testing.B) {
	f, _ := newExcerpt(64 << 20)
	b.SetBytes(f.Layout.Size)
	for b.Loop() {
		f.Copy(io.Discard, 0, f.Layout.Size)
	}
}

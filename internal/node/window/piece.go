package window

import (
	"io"

	"github.com/kettle-swarm/kettle/internal/chunk"
)

// Piece is a reference to the verified bytes of a piece, which nobody changes.
type Piece struct {
	// Chunks all have the length of the first, except perhaps the last.
	Chunks []chunk.Buffer
	// Midstates let a peer hash the piece faster; see manifest.LinkedHasher.
	Midstates []byte
}

// Retain keeps the bytes until one more call of Release.
func (p Piece) Retain() {
	for _, c := range p.Chunks {
		c.Retain()
	}
}

// Release gives up a reference.
func (p Piece) Release() {
	for _, c := range p.Chunks {
		c.Release()
	}
}

// Slice returns at most length bytes from an offset, up to the end of their chunk. It is the same reference, and not another.
func (p Piece) Slice(offset, length int64) chunk.Buffer {
	step := int64(len(p.Chunks[0].Bytes))
	c, from := p.Chunks[offset/step], offset%step
	return c.Slice(int(from), int(min(from+length, int64(len(c.Bytes)))))
}

// Copy writes the bytes from start up to end, and returns how many it wrote.
func (p Piece) Copy(w io.Writer, start, end int64) (int64, error) {
	at := start
	for at < end {
		n, err := w.Write(p.Slice(at, end-at).Bytes)
		if at += int64(n); err != nil {
			return at - start, err
		}
	}
	return at - start, nil
}

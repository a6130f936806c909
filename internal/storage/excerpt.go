package storage

import (
	"fmt"
	"hash/maphash"
	"io"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// This file copies byte ranges out of a stored file, and sends no byte until its whole piece has matched its hash. A
// file that was verified a minute ago may have been damaged or edited since, and a byte that has been sent cannot be
// taken back.

// Excerpt is a file's data with the hashes of its pieces. Layer may cover only the first pieces.
type Excerpt struct {
	Data   io.ReaderAt
	Layout manifest.Layout
	Layer  []manifest.Hash
}

// BadPieceError reports a piece that cannot be read, or does not match its hash.
type BadPieceError struct{ Piece int }

func (e *BadPieceError) Error() string {
	return fmt.Sprintf("piece %d no longer matches its hash", e.Piece)
}

// Copy writes the bytes from start up to end, which Layer must cover, and returns
// how many it wrote. Its error is a *BadPieceError or comes from w.
func (f Excerpt) Copy(w io.Writer, start, end int64) (int64, error) {
	buffer := chunks.Get().(*[chunkSize]byte)
	defer chunks.Put(buffer)
	c := copier{Excerpt: f, buffer: buffer[:], seed: maphash.MakeSeed(), next: start, end: end}
	for c.next < end {
		piece := int(c.next / f.Layout.PieceLength)
		if !c.prove(piece) {
			return c.next - start, &BadPieceError{piece}
		}
		if err := c.send(w, piece); err != nil {
			return c.next - start, err
		}
	}
	return c.next - start, nil
}

// copier reads each piece twice, first to verify it and then to send it, so that a slow client ties up one chunk of
// memory and not a whole piece. Cheap checksums with a secret seed show that the second read returned the same bytes.
type copier struct {
	Excerpt
	buffer    []byte
	seed      maphash.Seed
	checksums []uint64 // of the chunks of the piece last proven
	next, end int64
}

func (c *copier) read(offset int64) ([]byte, bool) {
	chunk := c.buffer[:min(chunkSize, c.Layout.Size-offset)]
	n, _ := c.Data.ReadAt(chunk, offset)
	return chunk, n == len(chunk)
}

func (c *copier) prove(piece int) bool {
	hasher, first := manifest.NewPieceHasher(c.Layout), c.Layout.Offset(piece)
	c.checksums = c.checksums[:0]
	for offset := first; offset < first+c.Layout.Length(piece); offset += chunkSize {
		chunk, ok := c.read(offset)
		if !ok {
			return false
		}
		_, _ = hasher.Write(chunk)
		c.checksums = append(c.checksums, maphash.Bytes(c.seed, chunk))
	}
	return hasher.Sum() == c.Layer[piece]
}

func (c *copier) send(w io.Writer, piece int) error {
	first := c.Layout.Offset(piece)
	for end := min(c.end, first+c.Layout.Length(piece)); c.next < end; {
		offset := c.next - c.next%chunkSize
		chunk, ok := c.read(offset)
		if !ok || maphash.Bytes(c.seed, chunk) != c.checksums[(offset-first)/chunkSize] {
			return &BadPieceError{piece}
		}
		n, err := w.Write(chunk[c.next-offset : min(int64(len(chunk)), end-offset)])
		if c.next += int64(n); err != nil {
			return err
		}
	}
	return nil
}

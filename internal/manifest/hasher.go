package manifest

import (
	"crypto/sha256"
	"hash"
	"slices"
)

// Hasher makes a file's manifest from a stream whose length is not known in
// advance. It starts with the shortest pieces, and joins them as the stream
// outgrows them. It uses one core, and is the reference for package scan.
type Hasher struct {
	// layout is that of the bytes written so far.
	layout Layout
	whole  hash.Hash
	// pieces has the hashes of the complete pieces, and last the bytes after them.
	pieces []Hash
	last   *PieceHasher
}

// NewHasher returns a hasher of an empty stream.
func NewHasher() *Hasher {
	layout := LayoutOf(0)
	return &Hasher{layout: layout, whole: sha256.New(), last: NewPieceHasher(layout)}
}

// Write adds the next bytes of the file. It fails only beyond MaxSize.
func (h *Hasher) Write(p []byte) (int, error) {
	if err := checkSize(h.layout.Size + int64(len(p))); err != nil {
		return 0, err
	}
	h.whole.Write(p)
	for rest := p; len(rest) > 0; {
		h.grow()
		room := h.layout.Offset(len(h.pieces)+1) - h.layout.Size
		n := min(int64(len(rest)), room)
		h.layout.Size += n
		h.last.layout = h.layout
		h.last.add(rest[:n])
		if n == room {
			h.pieces = append(h.pieces, h.last.Sum())
			h.last.Reset()
		}
		rest = rest[n:]
	}
	return len(p), nil
}

// grow doubles the piece length if one more byte calls for it. That happens
// after an even number of complete pieces, so they pair up exactly.
func (h *Hasher) grow() {
	if length := LayoutOf(h.layout.Size + 1).PieceLength; length != h.layout.PieceLength {
		h.pieces = Coarsen(h.layout, h.pieces, length)
		h.layout.PieceLength = length
	}
}

// File returns the manifest of the bytes written so far.
func (h *Hasher) File() File {
	pieces := slices.Clone(h.pieces)
	if len(pieces) < h.layout.Pieces() {
		pieces = append(pieces, h.last.Sum())
	}
	return File{Size: h.layout.Size, SHA256: Hash(h.whole.Sum(nil)), Root: Root(h.layout, pieces), Pieces: pieces}
}

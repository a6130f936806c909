package manifest

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// File is the manifest of one file. It says nothing about the file's name or
// origin. Make one with NewFile or a Builder, and do not modify it.
type File struct {
	Size int64
	// SHA256 is the plain digest of the content. The tree does not prove it.
	SHA256 Hash
	// Root is the pieces root, or zero for an empty file.
	Root Hash
	// Pieces has one hash for each piece of the file's layout.
	Pieces []Hash
}

// NewFile returns the manifest of a file from the hashes of all its pieces.
func NewFile(size int64, digest Hash, pieces []Hash) (File, error) {
	if err := checkSize(size); err != nil {
		return File{}, err
	}
	layout := LayoutOf(size)
	if len(pieces) != layout.Pieces() {
		return File{}, fmt.Errorf("a file of %d bytes has %d pieces, not %d", size, layout.Pieces(), len(pieces))
	}
	if i := slices.Index(pieces, Hash{}); i >= 0 {
		return File{}, fmt.Errorf("the hash of piece %d is missing", i)
	}
	if size == 0 && digest != sha256.Sum256(nil) {
		return File{}, fmt.Errorf("%s is not the SHA-256 of an empty file", digest)
	}
	return File{Size: size, SHA256: digest, Root: Root(layout, pieces), Pieces: append([]Hash(nil), pieces...)}, nil
}

// Layout returns how the file divides into pieces.
func (f File) Layout() Layout { return LayoutOf(f.Size) }

// ID returns the file's identifier.
func (f File) ID() Hash { return FileID(f.Size, f.SHA256, f.Root) }

// FileID returns the identifier of a file, which needs none of its piece
// hashes. The root of an empty file is ignored.
func FileID(size int64, digest, root Hash) Hash {
	return sha256.Sum256(appendFileInfo(nil, size, digest, root))
}

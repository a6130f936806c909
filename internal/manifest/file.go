package manifest

import (
	"crypto/sha256"
	"fmt"
)

// File is the manifest of one file. It says nothing about the file's name or
// origin. Make one with NewFile, a Builder or a Hasher, and do not modify it.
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
	layout := LayoutOf(size)
	if err := checkPieces(layout, pieces); err != nil {
		return File{}, err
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

// Encode implements Manifest.
func (f File) Encode(webseeds ...string) []byte {
	return encode(appendFileInfo(nil, f.Size, f.SHA256, f.Root), []layer{{f.Root, f.Pieces}}, webseeds)
}

// At returns the file as a member of a release, without hashing it again.
func (f File) At(path string) ReleaseFile {
	return ReleaseFile{
		ReleaseEntry: ReleaseEntry{Path: path, Size: f.Size, Root: f.Root},
		Pieces:       Coarsen(f.Layout(), f.Pieces, MaxPieceLength),
	}
}

// FileID returns the identifier of a file, which needs none of its piece
// hashes. The root of an empty file is ignored.
func FileID(size int64, digest, root Hash) Hash {
	return sha256.Sum256(appendFileInfo(make([]byte, 0, 320), size, digest, root))
}

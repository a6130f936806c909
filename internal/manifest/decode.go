package manifest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

// MaxEncodedLength bounds a manifest that Decode accepts, and also the sum of
// its paths. Together they keep memory proportional to the input.
const MaxEncodedLength = 64 << 20

// Read is Decode for a stream, of which it reads no more than it could accept.
func Read(r io.Reader) (m Manifest, webseeds []string, err error) {
	data, err := io.ReadAll(io.LimitReader(r, MaxEncodedLength+1))
	if err != nil {
		return nil, nil, err
	}
	return Decode(data)
}

// Decode returns the File or Release in a .torrent file, and its webseeds. It
// accepts exactly what Encode writes, and retains no part of data.
func Decode(data []byte) (m Manifest, webseeds []string, err error) {
	defer func() {
		if err != nil {
			m, webseeds, err = nil, nil, fmt.Errorf("not a canonical manifest: %w", err)
		}
	}()
	if len(data) > MaxEncodedLength {
		return nil, nil, errors.New("it is longer than 64 MiB")
	}
	doc, err := parse(data)
	if err != nil {
		return nil, nil, err
	}
	if doc.name == releaseName {
		m, err = doc.release()
	} else {
		m, err = doc.file()
	}
	if err != nil {
		return nil, nil, err
	}
	// This one comparison enforces every rule of order and spelling.
	if canonical := m.Encode(doc.webseeds...); !bytes.Equal(canonical, data) {
		return nil, nil, fmt.Errorf("byte %d differs from the one encoding of its content", commonPrefix(canonical, data))
	}
	return m, doc.webseeds, nil
}

// document is what a manifest says, before any of it has been checked.
type document struct {
	name        string
	pieceLength int64
	entries     []ReleaseEntry
	layers      map[Hash][]Hash
	webseeds    []string
}

func (d document) file() (File, error) {
	digest, err := ParseHash(d.name)
	if err != nil || len(d.entries) != 1 || d.entries[0].Path != d.name {
		return File{}, errors.New(`its name must be "release", or the SHA-256 that names its only file`)
	}
	e := d.entries[0]
	layout := LayoutOf(e.Size)
	if err := d.checkPieceLength(layout.PieceLength); err != nil {
		return File{}, err
	}
	pieces := d.pieces(layout, e.Root)
	if err := checkLayer(layout, e.Root, pieces); err != nil {
		return File{}, err
	}
	return NewFile(e.Size, digest, pieces)
}

func (d document) release() (Release, error) {
	if err := d.checkPieceLength(MaxPieceLength); err != nil {
		return Release{}, err
	}
	if err := checkEntries(d.entries); err != nil {
		return Release{}, err
	}
	// Files that share a layer share its slice and its check. Otherwise a short
	// manifest could cost the product of its files and its hashes.
	checked := map[Hash]bool{}
	r := Release{Files: make([]ReleaseFile, len(d.entries))}
	for i, e := range d.entries {
		if i > 0 && ComparePaths(d.entries[i-1].Path, e.Path) > 0 {
			return Release{}, &PathError{Path: e.Path, Rule: "the names in a folder must be in byte order"}
		}
		layout := ReleaseLayoutOf(e.Size)
		pieces := d.pieces(layout, e.Root)
		if layout.Pieces() > 1 && (!checked[e.Root] || len(pieces) != layout.Pieces()) {
			if err := checkLayer(layout, e.Root, pieces); err != nil {
				return Release{}, fmt.Errorf("path %q: %w", e.Path, err)
			}
			checked[e.Root] = true
		}
		r.Files[i] = ReleaseFile{ReleaseEntry: e, Pieces: pieces}
	}
	return r, nil
}

func (d document) checkPieceLength(want int64) error {
	if d.pieceLength != want {
		return fmt.Errorf("its piece length must be %d, not %d", want, d.pieceLength)
	}
	return nil
}

// pieces returns the hashes that the document gives for a file's pieces.
func (d document) pieces(layout Layout, root Hash) []Hash {
	switch layout.Pieces() {
	case 0:
		return nil
	case 1:
		return []Hash{root}
	default:
		return d.layers[root]
	}
}

func commonPrefix(a, b []byte) int {
	n := 0
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

package storage

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// sample is some content, and what a correct store must say about it.
type sample struct {
	data   []byte
	key    source.Key
	layout manifest.Layout
	claims []Claim // with true Starts
}

// fourPieces is a size whose last piece is short and ends inside a SHA-256 block.
const fourPieces = 3*manifest.MinPieceLength + 1001

func newSample(size int) sample {
	s := sample{data: make([]byte, size), layout: manifest.LayoutOf(int64(size))}
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(s.data)
	s.key = source.Key{Kind: source.SHA256, Digest: sha256.Sum256(s.data), Size: int64(size)}
	state := sha256x.Initial()
	for piece := range s.layout.Pieces() {
		s.claims = append(s.claims, Claim{manifest.HashPiece(s.layout, s.piece(piece)), state})
		if piece < s.layout.Pieces()-1 {
			state = sha256x.Advance(state, s.piece(piece))
		}
	}
	return s
}

func (s sample) piece(piece int) []byte {
	return s.data[s.layout.Offset(piece):][:s.layout.Length(piece)]
}

func (s sample) layer() (layer []manifest.Hash) {
	for _, claim := range s.claims {
		layer = append(layer, claim.Hash)
	}
	return layer
}

func (s sample) urlKey() source.Key {
	return source.Key{Kind: source.URL, Digest: manifest.Hash{1}, Size: s.key.Size}
}

// put writes a piece in chunks that end inside SHA-256 blocks.
func put(f *File, piece int, claim *Claim, data []byte) error {
	w := f.Write(piece, claim)
	defer w.Abort()
	for chunk := range slices.Chunk(data, 150_001) {
		if _, err := w.Write(chunk); err != nil {
			return err
		}
	}
	_, err := w.Commit()
	return err
}

// write writes pieces as if they came from the origin.
func (s sample) write(t testing.TB, f *File, pieces ...int) {
	t.Helper()
	for _, piece := range pieces {
		check(t, put(f, piece, nil, s.piece(piece)))
	}
}

// finish writes what is missing, seals the file and checks the result.
func (s sample) finish(t testing.TB, f *File) Record {
	t.Helper()
	for piece := range s.layout.Pieces() {
		if _, held := f.Claim(piece); !held {
			s.write(t, f, piece)
		}
	}
	record, err := f.Seal(t.Context())
	check(t, err)
	want, err := manifest.NewFile(s.key.Size, s.key.Digest, s.layer())
	check(t, err)
	if !record.Sealed || record.SHA256 != want.SHA256 || record.Root != want.Root || record.ID != want.ID() {
		t.Fatalf("sealed as %+v, want %+v", record, want)
	}
	if !bytes.Equal(contents(t, f.store.fs, f.Path()), s.data) || f.Durable() != s.key.Size {
		t.Fatalf("the sealed data is wrong, or only %d bytes are durable", f.Durable())
	}
	return record
}

// expect checks that exactly these pieces are held, with the right bytes.
func (s sample) expect(t testing.TB, f *File, pieces ...int) {
	t.Helper()
	if got := s.held(t, f); !slices.Equal(got, pieces) {
		t.Fatalf("held pieces are %v, want %v", got, pieces)
	}
}

// held returns the held pieces, having checked their bytes.
func (s sample) held(t testing.TB, f *File) (pieces []int) {
	t.Helper()
	for held := range f.Held().EachSet() {
		piece := int(held)
		got := make([]byte, s.layout.Length(piece))
		_, err := f.ReadAt(got, s.layout.Offset(piece))
		if err != nil || !bytes.Equal(got, s.piece(piece)) {
			t.Fatalf("piece %d is held with wrong bytes (%v)", piece, err)
		}
		pieces = append(pieces, piece)
	}
	return pieces
}

func openStore(t testing.TB, fs vfs.FS, dir string) *Store {
	t.Helper()
	s, err := Open(fs, dir)
	check(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func openFile(t testing.TB, s *Store, key source.Key) *File {
	t.Helper()
	f, err := s.Open(t.Context(), key)
	check(t, err)
	return f
}

func contents(t testing.TB, fs vfs.FS, path string) []byte {
	t.Helper()
	file, err := fs.Open(path, vfs.Read)
	check(t, err)
	defer file.Close()
	info, err := file.Stat()
	check(t, err)
	data := make([]byte, info.Size)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size), data)
	check(t, err)
	return data
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t testing.TB, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

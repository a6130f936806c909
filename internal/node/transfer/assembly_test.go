package transfer

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// twoSenders is a file of one piece, which peers send in parts.
type twoSenders struct {
	assemblies
	t    *testing.T
	data []byte
	key  source.Key
	file *storage.File
}

func newTwoSenders(t *testing.T) *twoSenders {
	s := &twoSenders{t: t, data: bytes.Repeat([]byte("weights "), manifest.MinPieceLength/8)}
	s.key = source.Key{Kind: source.SHA256, Digest: sha256.Sum256(s.data), Size: int64(len(s.data))}
	store, err := storage.Open(vfs.OS{}, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	if s.file, err = store.Open(t.Context(), s.key); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.file.Close() })
	return s
}

// send has a new peer send some bytes, from where the piece can be resumed.
func (s *twoSenders) send(bytesFrom func(offset int64) []byte) *assembly {
	offset := s.begun(0)
	a, err := s.join(s.file, &wire.Piece{Key: s.key, Hash: manifest.HashPiece(s.key.Layout(), s.data), Offset: offset})
	if err == nil {
		err = a.write(&sink{}, chunk.Buffer{Bytes: bytesFrom(offset)}, offset)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return a
}

func (s *twoSenders) rest(offset int64) []byte { return s.data[offset:] }

func TestASecondPeerFinishesAPiece(t *testing.T) {
	s := newTwoSenders(t)
	s.send(func(int64) []byte { return s.data[:manifest.BlockLength+wire.MinData] })
	if s.begun(0) != manifest.BlockLength {
		t.Errorf("the piece resumes at %d, want the end of its first block", s.begun(0))
	}
	if err := s.send(s.rest).commit(); err != nil {
		t.Fatal(err)
	}
	if _, err := s.file.Seal(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestAnHonestPeerIsNotBlamedForAnothersBytes(t *testing.T) {
	s := newTwoSenders(t)
	lie := func(int64) []byte { return make([]byte, 2*manifest.BlockLength) }
	s.send(lie)
	if err := s.send(s.rest).commit(); !errors.Is(err, errMixed) {
		t.Fatalf("a piece that one of two peers spoiled ended with %v", err)
	}
	// The liar must not be able to spoil it in the same way again.
	s.send(lie)
	if err := s.send(s.rest).commit(); err != nil {
		t.Errorf("the second attempt ended with %v", err)
	}
}

func TestAbandonedPiecesDoNotPileUp(t *testing.T) {
	key := source.Key{Kind: source.SHA256, Size: 2 * maxAssemblies * manifest.MinPieceLength}
	file := storage.NewCache(key).File()
	var set assemblies
	for piece := range key.Layout().Pieces() {
		a, err := set.join(file, &wire.Piece{Key: key, Index: piece})
		if err != nil || set.pieces[piece] != a || len(set.pieces) > maxAssemblies {
			t.Fatalf("at piece %d, %d can be resumed (%v)", piece, len(set.pieces), err)
		}
	}
}

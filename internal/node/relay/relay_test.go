package relay

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// lastPiece returns the last piece of a large file, which has several chunks and a short block.
func lastPiece() (*wire.Piece, []byte) {
	key := source.Key{Kind: source.SHA256, Size: 5<<30 + 2<<20 + 40_000}
	index := key.Layout().Pieces() - 1
	data := make([]byte, key.Layout().Length(index))
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return &wire.Piece{Key: key, Index: index, Hash: manifest.HashPiece(key.Layout(), data), Leaves: manifest.AppendLeaves(nil, data)}, data
}

func TestBlocksArePassedOnAsTheyAreChecked(t *testing.T) {
	header, data := lastPiece()
	var set Set
	p := set.Begin(header)
	var got []byte
	for frame := range slices.Chunk(data, wire.MinData) {
		sent, woken := int64(len(got)), false
		p.Ready(sent, func() { woken = true })
		if p.Add(frame); !woken {
			t.Fatalf("a reader at %d was not woken", sent)
		}
		ready := p.Ready(sent, func() {})
		if ready%manifest.BlockLength != 0 && ready != int64(len(data)) {
			t.Fatalf("%d bytes are ready, which ends in an unchecked block", ready)
		}
		if ready > sent {
			part, err := p.ReadChunk(header.Key.Layout().Offset(header.Index)+sent, ready-sent)
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, part.Bytes...)
			part.Release()
		}
	}
	if p.End(); !bytes.Equal(got, data) || set.Find(header.Index) != nil {
		t.Errorf("%d of %d bytes were passed on, or other ones, or the piece was not forgotten", len(got), len(data))
	}
}

func TestAWrongBlockNeverLeaves(t *testing.T) {
	header, data := lastPiece()
	data[manifest.BlockLength+1] ^= 1
	p := new(Set).Begin(header)
	p.Add(data[:manifest.BlockLength])
	p.Add(data[manifest.BlockLength : 3*manifest.BlockLength])
	if _, err := p.ReadChunk(header.Key.Layout().Offset(header.Index)+manifest.BlockLength, manifest.BlockLength); !errors.Is(err, ErrEnded) {
		t.Errorf("reading the wrong block gave the error %v", err)
	}
}

func TestAPieceIsNotRelayedWithoutItsOwnLeavesOrItsStart(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Piece){
		"no leaves":    func(p *wire.Piece) { p.Leaves = nil },
		"a wrong leaf": func(p *wire.Piece) { p.Leaves[3][0] ^= 1 },
		"resumed":      func(p *wire.Piece) { p.Offset = manifest.BlockLength },
	} {
		header, _ := lastPiece()
		if spoil(header); new(Set).Begin(header) != nil {
			t.Errorf("%s: the piece is relayed", name)
		}
	}
}

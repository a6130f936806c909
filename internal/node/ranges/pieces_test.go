package ranges

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// holderOf is a link to a holder that describes and sends some content, whatever the key.
type holderOf struct {
	wire.Link
	world
	service *Service
	content []byte
}

func (h *holderOf) Peer() wire.Addr { return wiretest.Addr(1) }
func (h *holderOf) Progress() int64 { return 0 }
func (h *holderOf) Close()          {}

func (h *holderOf) findHolders(context.Context, *wire.FindHolders) (wire.Holders, error) {
	return wire.Holders{Addrs: []wire.Addr{h.Peer()}}, nil
}

func (h *holderOf) takeSeat(context.Context, *wire.TakeSeat) (wire.Seat, error) {
	return wire.Seat{}, nil
}

func (h *holderOf) Send(m wire.Message) { go h.reply(m) }

func (h *holderOf) reply(m wire.Message) {
	pieces := slices.Collect(slices.Chunk(h.content, manifest.MinPieceLength))
	switch m := m.(type) {
	case *wire.LayerRequest:
		answer, state := &wire.Hashes{ID: m.ID, Owned: true, SHA256: m.Key.Digest}, sha256x.Initial()
		for _, piece := range pieces {
			if m.Starts {
				answer.Hashes = append(answer.Hashes, manifest.Hash(state))
				state = sha256x.Advance(state, piece[:len(piece)/sha256x.BlockSize*sha256x.BlockSize])
			} else {
				answer.Hashes = append(answer.Hashes, manifest.HashPiece(m.Key.Layout(), piece))
			}
		}
		h.service.Received(h, answer)
	case *wire.Request:
		sink := h.service.Sink(h, &wire.Piece{ID: m.ID, Key: m.Key, Index: m.Index})
		for frame := range slices.Chunk(pieces[m.Index], (1+m.Index%2)*manifest.MinPieceLength/2) { // A slow link gives parts of chunks.
			sink.Write(chunk.Buffer{Bytes: frame})
		}
		sink.Commit()
	}
}

func TestPiecesThatDoNotAddUpToTheDigestAreRefused(t *testing.T) {
	content := make([]byte, 3*manifest.MinPieceLength+1001)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	entry := source.Entry{Path: "weights", Key: source.Key{Kind: source.SHA256, Digest: sha256.Sum256(content), Size: int64(len(content))}}
	read := func(held []byte) (got []byte, _ error) {
		holder := &holderOf{content: held}
		holder.service = New(t.Context(), Config{Dial: func(wire.Addr, string) wire.Link { return holder }, Counted: func(int64, bool) {}})
		holder.service.world = holder
		t.Cleanup(holder.service.Wait)
		file, err := holder.service.Open(t.Context(), source.Listing{Repo: "org/model"}, entry)
		if err != nil {
			return nil, err
		}
		pieces, err := file.Pieces(t.Context(), holder.service.TakeSeat(1), false)
		for index := 0; err == nil && index < len(file.Layer()); index++ {
			piece, err := pieces.Fetch(t.Context(), index, 0)
			if err != nil {
				return nil, err
			}
			got = append(got, piece.Chunks[0].Bytes...)
		}
		return got, err
	}
	if got, err := read(content); err != nil || !slices.Equal(got, content) {
		t.Errorf("an honest holder gave %d bytes: %v", len(got), err)
	}
	for _, at := range []int{0, 2 * manifest.MinPieceLength, len(content) - 1} {
		other := slices.Clone(content)
		other[at]++
		if _, err := read(other); !errors.Is(err, ErrFalseHolder) {
			t.Errorf("a holder whose byte %d is wrong gave %v", at, err)
		}
	}
}

package ranges

import (
	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/window"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Sink returns where the bytes of a piece on a ForRanges link go. The transport has checked that they were asked for.
func (s *Service) Sink(link wire.Link, piece *wire.Piece) transport.Sink {
	layout := piece.Key.Layout()
	k := &sink{service: s, link: link, piece: piece, left: piece.DataEnd() - piece.Offset, chunkLength: layout.ChunkLength()}
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.peerOn(link); p != nil {
		if c := p.calls[piece.ID]; c != nil && c.whole {
			k.hasher = manifest.NewLinkedHasher(layout, c.start, piece.Midstates)
		}
	}
	return k
}

// sink gathers a part, which is at most one chunk, or a whole piece. It keeps the transport's own buffers unless the link is slow.
type sink struct {
	service     *Service
	link        wire.Link
	piece       *wire.Piece
	chunkLength int64
	// hasher is set for a whole piece, which is hashed while each chunk is still in the cache.
	hasher *manifest.LinkedHasher

	got window.Piece
	// left counts the bytes that have yet to come, and unfilled those of them that belong in the last chunk of got.
	left, unfilled int64
}

func (k *sink) Write(data chunk.Buffer) {
	if k.hasher != nil {
		_, _ = k.hasher.Write(data.Bytes)
	}
	if k.unfilled == 0 && int64(len(data.Bytes)) == min(k.left, k.chunkLength) {
		data.Retain()
		k.got.Chunks, k.left = append(k.got.Chunks, data), k.left-int64(len(data.Bytes))
		return
	}
	for rest := data.Bytes; len(rest) > 0; {
		if k.unfilled == 0 {
			k.unfilled = min(k.left, k.chunkLength)
			k.got.Chunks = append(k.got.Chunks, chunk.Get(int(k.unfilled)))
		}
		last := k.got.Chunks[len(k.got.Chunks)-1].Bytes
		n := copy(last[int64(len(last))-k.unfilled:], rest)
		rest, k.unfilled, k.left = rest[n:], k.unfilled-int64(n), k.left-int64(n)
	}
}

// Decode does nothing, since no coding is offered on these links. The bytes then fail their check.
func (*sink) Decode(_, _ []byte, _ int64) {}

func (k *sink) Commit() {
	switch {
	case k.hasher != nil:
		k.got.Midstates = k.hasher.Midstates()
		k.service.answer(k.link, k.piece.ID, reply{piece: k.got, hash: k.hasher.Sum(), end: k.hasher.End(k.piece.Index)})
	case len(k.got.Chunks) == 1:
		k.service.answer(k.link, k.piece.ID, reply{data: k.got.Chunks[0]})
	default: // The call for this whole piece has been given up.
		k.Abort()
	}
}

func (k *sink) Abort() { k.got.Release() }

package transfer

import (
	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/node/relay"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// beginRelay lets the node's children have a piece while it arrives, if it comes with leaves.
func (s *sink) beginRelay() {
	if s.err != nil || len(s.piece.Leaves) == 0 {
		return
	}
	if s.relay = s.slot.assemblies.relays.Begin(s.piece); s.relay != nil {
		s.service.cfg.Inbox.Post(func() { s.service.loop.core.Relaying(s.link, s.piece) })
	}
}

// uploadArriving is Upload for a piece that is being relayed.
func (u uploads) uploadArriving(to wire.Link, piece wire.Piece, sl *slot, arriving *relay.Piece) {
	header := arriving.Header
	piece.Owners = u.openFiles.private.Owners(piece.Key)
	piece.Commits = u.openFiles.private.Commits.Of(piece.Owners...)
	piece.From, piece.Hash, piece.Start = header.From, header.Hash, header.Start
	if piece.Relayed {
		piece.Leaves = header.Leaves
	}
	transport.Upload(to, &piece, relaying{arriving, sl.file}, transport.Coder{})
}

// StopRelaying implements swarm.Host.
func (u uploads) StopRelaying(key source.Key, piece int) {
	if sl := u.openFiles.slots[key]; sl != nil {
		sl.assemblies.relays.Find(piece).End()
	}
}

// relaying is the transport.Arriving of one upload.
type relaying struct {
	*relay.Piece
	file *storage.File
}

// ReadChunk turns to the store once the relay has ended, if the store holds the same piece.
func (r relaying) ReadChunk(offset, length int64) (chunk.Buffer, error) {
	data, err := r.Piece.ReadChunk(offset, length)
	if err != nil {
		if claim, held := r.file.Claim(r.Header.Index); held && claim.Hash == r.Header.Hash {
			return r.file.ReadChunk(offset, length)
		}
	}
	return data, err
}

func (r relaying) Midstates(int) []byte { return r.Header.Midstates }

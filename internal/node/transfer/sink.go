package transfer

import (
	"errors"
	"time"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/codec"
	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/node/relay"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Sink returns the destination of a piece that a peer has announced. The sink runs on the link's goroutine, so the data reaches
// the store without passing through the loop.
func (t *Service) Sink(link wire.Link, piece *wire.Piece) transport.Sink {
	s := &sink{service: t, link: link, piece: piece, offset: piece.Offset, err: storage.ErrClosed, began: time.Now()}
	s.slot = t.files.loadedSlot(piece.Key)
	if s.slot == nil {
		return s
	}
	if len(piece.Owners) > 0 { // No byte of a private file is stored before the fact that it is private.
		t.files.private.Commits.Note(piece.Owners, piece.Commits)
		if err := t.files.private.MarkPrivate([]source.Key{piece.Key}, piece.Owners...); err != nil {
			s.err = err
			return s
		}
	}
	s.assembly, s.err = s.slot.assemblies.join(s.slot.file, piece)
	s.beginRelay()
	return s
}

// sink is one piece on its way from a peer to the store.
type sink struct {
	service  *Service
	link     wire.Link
	piece    *wire.Piece
	slot     *slot
	assembly *assembly
	relay    *relay.Piece // or nil
	offset   int64        // of the next chunk, in the piece
	err      error
	decoding

	began   time.Time
	storing time.Duration
}

func (s *sink) Write(data chunk.Buffer) {
	if s.err == nil {
		s.relay.Add(data.Bytes)
		began := time.Now()
		s.err = s.assembly.write(s, data, s.offset)
		s.offset += int64(len(data.Bytes))
		s.storing += time.Since(began)
	}
}

// Decode fails the piece if the blocks cannot be decoded. What has been written is kept, to be resumed.
func (s *sink) Decode(room, blocks []byte, offset int64) {
	if s.err == nil {
		s.err = s.decode(s.service.coded.library, s.piece, room, blocks, offset)
	}
}

// Abort leaves what has arrived in the assembly, for the next transfer of the piece to resume.
func (s *sink) Abort() { s.relay.End() }

func (s *sink) Commit() {
	arriving := time.Since(s.began)
	if s.err == nil {
		s.err = s.assembly.commit()
	}
	s.relay.End()
	if s.err == nil && s.assembly.writtenOnlyBy(s) {
		s.keep(s.service.coded.library)
	}
	s.service.cfg.Inbox.Post(func() {
		s.service.counters.gauge.arriving += arriving
		s.service.counters.gauge.storing += s.storing
		s.service.loop.core.Saved(s.link, s.piece.ID, s.saving)
		s.service.loop.core.Arrived(s.link, s.piece, s.outcome())
	})
}

// outcome counts the finished transfer, and says how it ended. It runs on the loop.
func (s *sink) outcome() swarm.Outcome {
	length := s.piece.Key.Layout().Length(s.piece.Index)
	_, wrongBase := errors.AsType[*codec.BaseError](s.err)
	if errors.Is(s.err, storage.ErrClaim) && len(s.bases) > 0 {
		s.service.coded.library.Distrust(s.bases...) // If it is wrong without them too, the sender is blamed then.
		wrongBase = true
	}
	switch {
	case s.err == nil:
		received := status.Bytes{Remote: length}
		if s.link.Site() == s.service.cfg.Site {
			received = status.Bytes{Site: length}
		}
		s.slot.provenance.note(s.piece.Index, s.piece.From, s.piece.Hash)
		s.service.counters.receive(s.slot, received)
		s.service.files.noteLate(s.piece.Key)
		s.service.counters.save(s.slot, s.saving.Bytes, s.service.files.isPrivate(s.piece.Key))
		return swarm.Stored
	case wrongBase: // Nobody is blamed: this node may have evicted the base, or either copy may have rotted.
		s.service.counters.counts.FailedDeltas++
		s.service.coded.review()
		return swarm.Unused
	case errors.Is(s.err, storage.ErrClaim), errors.Is(s.err, codec.ErrMalformed):
		s.service.counters.counts.WrongPieces++
		return swarm.Wrong
	case errors.Is(s.err, errMixed):
		s.service.counters.counts.WrongPieces++
		return swarm.Unused
	case errors.Is(s.err, storage.ErrHeld), errors.Is(s.err, storage.ErrSuperseded), errors.Is(s.err, storage.ErrClosed):
		return swarm.Unused
	default:
		s.service.files.broke(s.slot, s.err)
		return swarm.Unused
	}
}

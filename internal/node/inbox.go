package node

import (
	"errors"
	"time"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/codec"
	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// maxQueued is how many events the links together may have queued for the loop.
const maxQueued = 256

// inbox implements transport.Handler. Its methods run on the links' goroutines, so piece data goes to the store without
// passing through the loop.
type inbox struct {
	*Node
	queued chan struct{} // has an element for each event in the loop's queue
}

// post waits while the loop is behind. The link then stops reading, so no peer can fill this node's memory.
func (in *inbox) post(event func()) {
	select {
	case in.queued <- struct{}{}:
		in.loop.Post(func() {
			<-in.queued
			event()
		})
	case <-in.loop.Context().Done():
	}
}

func (in *inbox) Received(link wire.Link, m wire.Message) {
	if link.Purpose() == wire.ForParcels && in.courier.Received(link, m) {
		return
	}
	if link.Purpose() == wire.ForNames {
		in.names.Received(link, m)
		return
	}
	if link.Purpose() == wire.ForTable {
		in.table.Received(link, m)
		return
	}
	if link.Purpose() == wire.ForRanges {
		in.ranges.Received(link, m)
		return
	}
	if terms, ok := m.(*wire.Coding); ok {
		in.post(func() { in.coded.hear(link, terms) })
		return
	}
	in.post(func() { in.core.Receive(link, m) })
}

func (in *inbox) Drain() { _ = in.loop.Call(func() {}) }

func (in *inbox) Closed(link wire.Link, cause wire.Cause) {
	in.courier.Closed(link)
	if link.Purpose() == wire.ForNames {
		in.names.Closed(link)
		return
	}
	if link.Purpose() == wire.ForTable {
		in.table.Closed(link, cause)
		return
	}
	if link.Purpose() == wire.ForRanges {
		in.ranges.Closed(link)
		return
	}
	in.post(func() {
		in.coded.forget(link)
		in.core.Closed(link, cause)
	})
}

func (in *inbox) Sink(link wire.Link, piece *wire.Piece) transport.Sink {
	if link.Purpose() == wire.ForRanges {
		return in.ranges.Sink(link, piece)
	}
	s := &sink{inbox: in, link: link, piece: piece, offset: piece.Offset, err: storage.ErrClosed, began: time.Now()}
	s.slot = in.openFiles.loadedSlot(piece.Key)
	if s.slot == nil {
		return s
	}
	if len(piece.Owners) > 0 { // No byte of a private file is stored before the fact that it is private.
		in.openFiles.private.Commits.Note(piece.Owners, piece.Commits)
		if err := in.openFiles.private.MarkPrivate([]source.Key{piece.Key}, piece.Owners...); err != nil {
			s.err = err
			return s
		}
	}
	s.assembly, s.err = s.slot.assemblies.join(s.slot.file, piece)
	return s
}

// sink is one piece on its way from a peer to the store.
type sink struct {
	*inbox
	link     wire.Link
	piece    *wire.Piece
	slot     *slot
	assembly *assembly
	offset   int64 // of the next chunk, in the piece
	err      error
	saving   swarm.Saving
	bases    []uint64 // that its frames were decoded with

	began   time.Time
	storing time.Duration
}

func (s *sink) Write(data chunk.Buffer) {
	if s.err == nil {
		began := time.Now()
		s.err = s.assembly.write(s, data, s.offset)
		s.offset += int64(len(data.Bytes))
		s.storing += time.Since(began)
	}
}

// Decode fails the piece if the blocks cannot be decoded. What has been written is kept, to be resumed.
func (s *sink) Decode(room, blocks []byte) {
	saving := swarm.Saving{Bytes: int64(len(room) - len(blocks) - wire.CodedPrefix)}
	if s.err == nil {
		var bases []uint64
		bases, s.err = s.coded.library.Decode(room, blocks)
		saving.Delta = len(bases) > 0
		s.bases = append(s.bases, bases...)
	}
	s.saving.Add(saving)
}

// Abort leaves what has arrived in the assembly, for the next transfer of the piece to resume.
func (s *sink) Abort() {}

func (s *sink) Commit() {
	arriving := time.Since(s.began)
	if s.err == nil {
		s.err = s.assembly.commit()
	}
	s.post(func() {
		s.counters.gauge.arriving += arriving
		s.counters.gauge.storing += s.storing
		s.core.Saved(s.link, s.piece.ID, s.saving)
		s.core.Arrived(s.link, s.piece, s.outcome())
	})
}

// outcome counts the finished transfer, and says how it ended. It runs on the loop.
func (s *sink) outcome() swarm.Outcome {
	length := s.piece.Key.Layout().Length(s.piece.Index)
	_, wrongBase := errors.AsType[*codec.BaseError](s.err)
	if errors.Is(s.err, storage.ErrClaim) && len(s.bases) > 0 {
		s.coded.library.Distrust(s.bases...) // If it is wrong without them too, the sender is blamed then.
		wrongBase = true
	}
	switch {
	case s.err == nil:
		received := status.Bytes{Remote: length}
		if s.link.Site() == s.cfg.Site {
			received = status.Bytes{Site: length}
		}
		s.slot.provenance.note(s.piece.Index, s.piece.From, s.piece.Hash)
		s.counters.receive(s.slot, received)
		s.openFiles.noteLate(s.piece.Key)
		s.counters.save(s.slot, s.saving.Bytes, s.openFiles.isPrivate(s.piece.Key))
		return swarm.Stored
	case wrongBase: // Nobody is blamed: this node may have evicted the base, or either copy may have rotted.
		s.counters.counts.FailedDeltas++
		s.coded.review()
		return swarm.Unused
	case errors.Is(s.err, storage.ErrClaim), errors.Is(s.err, codec.ErrMalformed):
		s.counters.counts.WrongPieces++
		return swarm.Wrong
	case errors.Is(s.err, errMixed):
		s.counters.counts.WrongPieces++
		return swarm.Unused
	case errors.Is(s.err, storage.ErrHeld), errors.Is(s.err, storage.ErrSuperseded), errors.Is(s.err, storage.ErrClosed):
		return swarm.Unused
	default:
		s.openFiles.broke(s.slot, s.err)
		return swarm.Unused
	}
}

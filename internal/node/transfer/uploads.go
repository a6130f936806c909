package transfer

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// uploads sends pieces of the open files to peers. The swarm asks only for files that are loaded, and the data is read
// on the links' goroutines.
type uploads struct {
	openFiles *openFiles
	coded     *codedLinks
}

// Upload implements swarm.Host.
func (u uploads) Upload(to wire.Link, piece wire.Piece) {
	sl := u.openFiles.slots[piece.Key]
	if u.openFiles.private.Vigil.Defer(to.Peer(), func() { u.openFiles.loop.Post(func() { u.uploadDeferred(to, piece, sl) }) }) {
		return
	}
	if arriving := sl.assemblies.relays.Find(piece.Index); arriving != nil { // A relay ends only once its piece is held, or lost.
		u.uploadArriving(to, piece, sl, arriving)
		return
	}
	claim, held := sl.file.Claim(piece.Index)
	var mayLeave bool
	if piece.Owners, mayLeave = u.openFiles.owners(piece.Key); !held || !mayLeave {
		to.Send(&wire.Refuse{ID: piece.ID})
		return
	}
	piece.Commits = u.openFiles.private.Commits.Of(piece.Owners...)
	piece.From = sl.provenance.of(piece.Index, claim.Hash)
	piece.Hash = claim.Hash
	piece.Start = claim.Start
	from := &sending{File: sl.file, openFiles: u.openFiles, slot: sl, piece: piece}
	transport.Upload(to, &piece, from, u.coded.coder(to, &piece, sl.file))
}

// uploadDeferred is Upload for a request that has waited, while its file may have been closed.
func (u uploads) uploadDeferred(to wire.Link, piece wire.Piece, sl *slot) {
	if u.openFiles.slots[piece.Key] == sl && sl.file != nil {
		u.Upload(to, piece)
	} else {
		to.Send(&wire.Refuse{ID: piece.ID, Checking: true})
	}
}

// sending is the transport.Source of one upload.
type sending struct {
	*storage.File
	openFiles *openFiles
	slot      *slot
	piece     wire.Piece
	checked   bool
}

// ReadChunk has the file checked if the piece cannot be read right.
func (s *sending) ReadChunk(offset, length int64) (data chunk.Buffer, err error) {
	waits := &s.openFiles.uploads
	defer waits.end(waits.begin(s.piece.Key))
	defer waits.progress()
	if !s.checked && s.openFiles.wary() && !s.Sound(s.piece.Index) {
		err = storage.ErrChanged
	} else {
		data, err = s.File.ReadChunk(offset, length)
	}
	if s.checked = true; err != nil {
		s.openFiles.conclude(s.slot, func() { s.openFiles.Recheck(s.piece.Key, s.piece.Index) })
	}
	return data, err
}

// waryTime is how long a node hashes each piece before it sends it, once any piece of any file has been doubted. Checking a
// large file takes long, and decay is seldom confined to one. A peer that got more bad pieces meanwhile would ban the node.
const waryTime = 10 * time.Minute

// wary reports whether a piece has lately been doubted. Any goroutine may call it.
func (s *openFiles) wary() bool {
	doubted := s.lastDoubt.Load()
	return doubted != nil && time.Since(*doubted) < waryTime
}

// Begun implements swarm.Host.
func (u uploads) Begun(key source.Key, piece int) int64 {
	return u.openFiles.slots[key].assemblies.begun(piece)
}

// CancelUpload implements swarm.Host.
func (uploads) CancelUpload(to wire.Link, request uint32) { transport.Cancel(to, request) }

// SendLayer implements swarm.Host.
func (u uploads) SendLayer(to wire.Link, key source.Key) {
	to.Send(&wire.Layer{Key: key, Hashes: u.openFiles.slots[key].file.Layer()})
}

// TakesManyWriters implements swarm.Host.
func (u uploads) TakesManyWriters(key source.Key) bool {
	return u.openFiles.slots[key].file.TakesManyWriters()
}

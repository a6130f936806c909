package node

import (
	"github.com/kettle-swarm/kettle/internal/source"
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
	claim, held := sl.file.Claim(piece.Index)
	if !held {
		to.Send(&wire.Refuse{ID: piece.ID})
		return
	}
	piece.Owners = u.openFiles.private.Owners(piece.Key)
	piece.Hash = claim.Hash
	piece.Start = claim.Start
	transport.Upload(to, &piece, func(chunk []byte, offset int64) bool {
		if n, _ := sl.file.ReadAt(chunk, offset); n == len(chunk) {
			return true
		}
		u.openFiles.conclude(sl, func() { u.openFiles.Recheck(piece.Key, piece.Index) })
		return false
	}, u.coded.coder(to, piece.Key, sl.file))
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

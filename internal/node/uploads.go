package node

import (
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// uploads sends neighbours what the shelf has. The swarm asks only for loaded
// files, and the bytes are read on the links' goroutines.
type uploads struct{ openFiles *openFiles }

// Upload implements swarm.Host.
func (u uploads) Upload(to wire.Link, request uint32, key source.Key, piece int) {
	sl := u.openFiles.slots[key]
	claim, held := sl.file.Claim(piece)
	if !held {
		to.Send(&wire.Refuse{ID: request})
		return
	}
	header := &wire.Piece{ID: request, Key: key, Index: piece, Hash: claim.Hash, Start: claim.Start}
	header.Owners = u.openFiles.private.Owners(key)
	transport.Upload(to, header, func(chunk []byte, offset int64) bool {
		if n, _ := sl.file.ReadAt(chunk, offset); n == len(chunk) {
			return true
		}
		u.openFiles.conclude(sl, func() { u.openFiles.Recheck(key, piece) })
		return false
	})
}

// CancelUpload implements swarm.Host.
func (uploads) CancelUpload(to wire.Link, request uint32) { transport.Cancel(to, request) }

// SendLayer implements swarm.Host.
func (u uploads) SendLayer(to wire.Link, key source.Key) {
	to.Send(&wire.Layer{Key: key, Hashes: u.openFiles.slots[key].file.Layer()})
}

package transport

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
)

// Arriving is a Source whose piece is still on its way to this node. An upload from it holds up the link's later
// uploads while it waits, but no message.
type Arriving interface {
	Source
	// Ready returns up to where in the piece the bytes can be read: a multiple of wire.MinData, or the piece's end. If that is
	// not beyond sent, it must call wake when it may be, and not before it returns.
	Ready(sent int64, wake func()) int64
}

// ready returns how many bytes of an upload can be sent now. If there are none, the link's writer is started again once
// there may be. The caller holds mu.
func (l *link) ready(u *upload) int64 {
	if u.hashing {
		return 0
	}
	if arriving, ok := u.data.(Arriving); ok {
		return min(u.left(), arriving.Ready(u.sent, func() { l.enqueue(func(*queue) {}) })-u.sent)
	}
	return u.left()
}

// addLeaves hashes the blocks of a piece that its receiver will relay. It runs beside the link's writer, which is usually
// busy with an earlier piece. A piece that cannot be read gets no leaves, and the writer then meets the same error.
func (l *link) addLeaves(u *upload) {
	layout, index := u.piece.Key.Layout(), u.piece.Index
	var leaves []manifest.Hash
	for done := int64(0); done < layout.Length(index); done += layout.ChunkLength() {
		data, err := u.data.ReadChunk(layout.Offset(index)+done, min(layout.ChunkLength(), layout.Length(index)-done))
		if err != nil {
			leaves = nil
			break
		}
		leaves = manifest.AppendLeaves(leaves, data.Bytes)
		data.Release()
	}
	l.enqueue(func(*queue) { u.piece.Leaves, u.hashing = leaves, false })
}

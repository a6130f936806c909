package sim

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// upload is a piece on its way to a peer.
type upload struct {
	wire.Piece
	content content
	left    int64
	// outOf is the sender's relay of the piece, and into the receiver's. Either may be nil.
	outOf, into *relay
}

// Upload implements swarm.Host.
func (p *process) Upload(to wire.Link, piece wire.Piece) {
	l, f := to.(*link), p.slots[piece.Key].file
	outOf := p.slots[piece.Key].relays[piece.Index]
	if !f.held.Test(uint(piece.Index)) && outOf == nil {
		l.Send(&wire.Refuse{ID: piece.ID})
		return
	}
	if l.closed {
		return
	}
	c := f.contents[piece.Index]
	if outOf != nil {
		c = outOf.from.content
	}
	if c.chained = c.chained || f.sealed; c.chained {
		piece.Start[0] = 1
	}
	l.uploads = append(l.uploads, &upload{
		Piece: piece, content: c, outOf: outOf, left: piece.Key.Layout().Length(piece.Index) - piece.Offset,
	})
	if !l.uploading {
		l.upload()
	}
}

// Begun implements swarm.Host.
func (p *process) Begun(key source.Key, piece int) int64 {
	return p.slots[key].begun[piece] / manifest.BlockLength * manifest.BlockLength
}

// CancelUpload implements swarm.Host.
func (p *process) CancelUpload(to wire.Link, request uint32) {
	l := to.(*link)
	if i := slices.IndexFunc(l.uploads, func(u *upload) bool { return u.ID == request }); i >= 0 {
		l.uploads = slices.Delete(l.uploads, i, i+1)
		l.Send(&wire.Refuse{ID: request})
		l.resume()
	}
}

// upload sends the next burst of the link's oldest upload.
func (l *link) upload() {
	if l.uploading = len(l.uploads) > 0; !l.uploading {
		return
	}
	w, u := l.owner.world, l.uploads[0]
	if !l.owner.running() || !l.other.owner.running() || l.backoff > 0 || !w.network.joins(l.owner.machine, l.peer) {
		w.after(pollPause, l.upload)
		return
	}
	sendable, more := l.owner.sendable(u)
	if !more {
		l.uploads = l.uploads[1:]
		l.Send(&wire.Refuse{ID: u.ID, Checking: true})
		l.upload()
		return
	}
	if l.starved = sendable <= 0; l.starved {
		u.outOf.waiting = append(u.outOf.waiting, l)
		return
	}
	sent, through := l.write(sendable)
	if sent == 0 { // All of it was dropped.
		w.at(through, l.upload)
		return
	}
	l.delivery.Sent += sent
	l.owner.usage.sent += sent
	l.peer.usage.received += sent
	w.result.PeerBytes += sent
	if u.left -= sent; u.left == 0 {
		l.uploads = l.uploads[1:]
	}
	left := u.left
	w.at(through, func() {
		l.other.progress += sent
		l.delivery.Acknowledged += sent
		if sl := l.other.owner.slots[u.Key]; sl != nil && left > 0 && u.content.sound() {
			sl.begun[u.Index] = max(sl.begun[u.Index], u.Key.Layout().Length(u.Index)-left)
		}
		if u.Relayed && left > 0 {
			w.after(leastLatency(l.owner.machine, l.peer), func() { l.other.relayBurst(u, u.Key.Layout().Length(u.Index)-left) })
		}
		if u.left == 0 && !l.closed {
			l.transmit(segment{piece: u})
		}
		l.upload()
	})
}

func (p *process) arrive(l *link, u *upload) {
	outcome := swarm.Unused
	switch sl := p.slots[u.Key]; {
	case sl == nil || !sl.loaded || sl.file.held.Test(uint(u.Index)):
	case u.content.rotten:
		delete(sl.begun, u.Index)
		outcome = swarm.Wrong
	default:
		outcome = swarm.Stored
		delete(sl.begun, u.Index)
		p.store(sl.file, u.Index, u.content)
	}
	if u.into != nil && !u.into.ended {
		p.StopRelaying(u.Key, u.Index)
	}
	p.core.Arrived(l, &u.Piece, outcome)
}

// AcceptCoded does nothing, since simulated pieces have no content to code.
func (*process) AcceptCoded(wire.Link, source.Key) {}

// TakesManyWriters implements swarm.Host.
func (*process) TakesManyWriters(source.Key) bool { return false }

package sim

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// upload is a piece on its way to a peer.
type upload struct {
	wire.Piece
	content content
	left    int64
}

// Upload implements swarm.Host.
func (p *process) Upload(to wire.Link, request uint32, key source.Key, piece int) {
	l, f := to.(*link), p.slots[key].file
	if !f.held.Test(uint(piece)) {
		l.Send(&wire.Refuse{ID: request})
		return
	}
	if l.closed {
		return
	}
	l.uploads = append(l.uploads, &upload{
		Piece: wire.Piece{ID: request, Key: key, Index: piece}, content: f.contents[piece], left: key.Layout().Length(piece),
	})
	if !l.uploading {
		l.upload()
	}
}

// CancelUpload implements swarm.Host.
func (p *process) CancelUpload(to wire.Link, request uint32) {
	l := to.(*link)
	if i := slices.IndexFunc(l.uploads, func(u *upload) bool { return u.ID == request }); i >= 0 {
		l.uploads = slices.Delete(l.uploads, i, i+1)
		l.Send(&wire.Refuse{ID: request})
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
	sent, through := w.burst(u.left, &l.owner.up, &l.peer.down)
	w.result.PeerBytes += sent
	if u.left -= sent; u.left == 0 {
		l.uploads = l.uploads[1:]
	}
	w.at(through, func() {
		l.other.progress += sent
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
		outcome = swarm.Wrong
	default:
		outcome = swarm.Stored
		p.store(sl.file, u.Index, u.content)
	}
	p.member.Arrived(l, &u.Piece, outcome)
}

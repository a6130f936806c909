package sim

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// relay is a piece that a process passes on while it arrives, as package node/relay does.
type relay struct {
	from    *upload
	checked int64
	ended   bool
	// waiting are the links whose uploads have caught up with it.
	waiting []*link
}

// relayBurst is called when a burst of a piece that its receiver relays has reached the receiver's machine.
func (l *link) relayBurst(u *upload, received int64) {
	p := l.owner
	sl := p.slots[u.Key]
	if l.closed || !p.running() || sl == nil || !sl.loaded || u.content.rotten {
		return
	}
	if u.into == nil && sl.relays[u.Index] == nil {
		if sl.relays == nil {
			sl.relays = map[int]*relay{}
		}
		u.into = &relay{from: u}
		sl.relays[u.Index] = u.into
		p.post(func() { p.core.Relaying(l, &u.Piece) })
	}
	if r := u.into; r != nil {
		r.checked = received / manifest.BlockLength * manifest.BlockLength
		r.wake()
	}
}

func (r *relay) wake() {
	waiting := r.waiting
	r.waiting = nil
	for _, l := range waiting {
		l.resume()
	}
}

// resume goes on with the link's uploads, if they are waiting for a relay.
func (l *link) resume() {
	if l.starved {
		l.starved = false
		l.upload()
	}
}

// StopRelaying implements swarm.Host.
func (p *process) StopRelaying(key source.Key, piece int) {
	if sl := p.slots[key]; sl != nil && sl.relays[piece] != nil {
		r := sl.relays[piece]
		delete(sl.relays, piece)
		r.ended = true
		r.wake()
	}
}

// sendable returns how many bytes of an upload its process has, and whether it can ever have more.
func (p *process) sendable(u *upload) (bytes int64, more bool) {
	r, sl := u.outOf, p.slots[u.Key]
	switch {
	case r == nil, r.ended && sl != nil && sl.loaded && sl.file.held.Test(uint(u.Index)):
		return u.left, true
	case r.ended:
		return 0, false
	default:
		return r.checked - (u.Key.Layout().Length(u.Index) - u.left), true
	}
}

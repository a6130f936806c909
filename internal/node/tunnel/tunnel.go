// Package tunnel runs links inside the session between a member and its coordinator. They cost no handshake, socket or goroutine,
// and in a large site they share the trunks of the groups' leaders. So a coordinator can talk to all its members about names, even
// to those that it could not dial.
//
// Such a link is ordered and reliable like any other. It ends with its session at the latest.
package tunnel

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// maxWaiting bounds the memory of the events that have arrived, and have yet to be handled.
	maxWaiting = 128 << 20
	// maxLinks bounds the links in one session. A node needs one or two for each purpose.
	maxLinks = 64
)

// Config connects the tunnels to their node.
type Config struct {
	Site string
	// Post runs a function on the goroutine that owns the sessions, and Carry sends on one from there.
	Post  func(func())
	Carry func(session wire.Link, m wire.Message)
	// Received and Closed are as in a transport's handler. One goroutine calls them for all links, so they must not block.
	Received func(wire.Link, wire.Message)
	Closed   func(wire.Link, wire.Cause)
}

// Tunnels is one node's end of them all. Its methods are safe for concurrent use, and none but Run blocks.
type Tunnels struct {
	cfg  Config
	wake chan struct{}

	mu       sync.Mutex // guards what follows, and the fields of each session and link
	sessions map[wire.Addr]*session
	arrived  []arrival
	waiting  int // the weight of those, and of the ones that have come early
}

type session struct {
	link  wire.Link
	peer  wire.Addr
	links map[uint64]*link
}

// arrival is an event of a link, or its end if event is nil.
type arrival struct {
	link   *link
	event  *wire.Tunnel
	weight int
}

// New returns tunnels without a session. The caller must then call Run.
func New(cfg Config) *Tunnels {
	return &Tunnels{cfg: cfg, wake: make(chan struct{}, 1), sessions: map[wire.Addr]*session{}}
}

// carries reports whether links of some purpose run inside sessions.
func carries(purpose wire.Purpose) bool { return purpose == wire.ForCalls || purpose == wire.ForTable }

// SetSession ends the session with a peer, and starts the next unless its link is nil. It returns the former's link, or nil.
func (t *Tunnels) SetSession(peer wire.Addr, next wire.Link) (ended wire.Link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.sessions[peer]; s != nil {
		ended = s.link
		for _, l := range s.links {
			l.end()
		}
	}
	if delete(t.sessions, peer); next != nil {
		t.sessions[peer] = &session{link: next, peer: peer, links: map[uint64]*link{}}
	}
	return ended
}

// Dial opens a link inside the session with a peer. It returns nil if there is none.
func (t *Tunnels) Dial(peer wire.Addr, purpose wire.Purpose) wire.Link {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.sessions[peer]
	if s == nil {
		return nil
	}
	l := t.open(s, rand.Uint64(), purpose)
	l.send(&wire.Tunnel{Purpose: purpose})
	return l
}

func (t *Tunnels) open(s *session, id uint64, purpose wire.Purpose) *link {
	s.links[id] = &link{tunnels: t, session: s, id: id, purpose: purpose}
	return s.links[id]
}

// Received takes an event from the session with a peer.
func (t *Tunnels) Received(peer wire.Addr, event *wire.Tunnel) {
	weight := wire.Weight(event)
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.sessions[peer]
	if s == nil {
		return
	}
	l := s.links[event.Link]
	if l == nil && event.Purpose != 0 {
		l = t.open(s, event.Link, event.Purpose)
	}
	switch {
	case l == nil: // It was closed at this end.
	case !carries(l.purpose) || len(s.links) > maxLinks || t.waiting > maxWaiting:
		l.hangUp()
	default:
		t.waiting += weight
		l.take(arrival{l, event, weight})
	}
}

// queue has Run handle an arrival. The caller holds mu.
func (t *Tunnels) queue(a arrival) {
	t.arrived = append(t.arrived, a)
	select {
	case t.wake <- struct{}{}:
	default:
	}
}

// Run decodes what arrives and passes it on, until ctx ends. So that work is kept from the goroutine that owns the sessions.
func (t *Tunnels) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.wake:
		}
		t.mu.Lock()
		arrived := t.arrived
		t.arrived = nil
		for _, a := range arrived {
			t.waiting -= a.weight
		}
		t.mu.Unlock()
		for _, a := range arrived {
			t.handle(a)
		}
	}
}

func (t *Tunnels) handle(a arrival) {
	l := a.link
	switch {
	case !carries(l.purpose):
	case a.event == nil:
		t.cfg.Closed(l, l.cause)
	case l.cause != wire.Garbled:
		if m, err := a.event.Message(); err != nil {
			l.cause = wire.Garbled
			l.Close()
		} else if m != nil {
			t.cfg.Received(l, m)
		}
	}
}

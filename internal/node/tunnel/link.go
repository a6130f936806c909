package tunnel

import "github.com/kettle-swarm/kettle/internal/wire"

// link implements [wire.Link]. Its unexported methods are called with Tunnels.mu held.
type link struct {
	tunnels *Tunnels
	session *session
	id      uint64
	purpose wire.Purpose

	// sent and taken count the events each way. Early has those that have overtaken another, by their serials.
	sent, taken uint64
	early       map[uint64]arrival
	ended       bool
	// cause belongs to Tunnels.Run.
	cause wire.Cause
}

func (l *link) Peer() wire.Addr       { return l.session.peer }
func (l *link) Site() string          { return l.tunnels.cfg.Site }
func (l *link) Purpose() wire.Purpose { return l.purpose }
func (*link) Progress() int64         { return 0 }
func (*link) Queued() int64           { return 0 }
func (*link) Delivery() wire.Delivery { return wire.Delivery{Accepted: true, Established: true} }

// InSession says that the link ends if its peer falls silent, and that Progress and Delivery tell nothing.
func (*link) InSession() bool { return true }

func (l *link) Send(m wire.Message) {
	event, err := wire.Enclose(m)
	l.tunnels.mu.Lock()
	defer l.tunnels.mu.Unlock()
	if err != nil { // No peer would accept it.
		l.hangUp()
		return
	}
	l.send(event)
}

func (l *link) Close() {
	l.tunnels.mu.Lock()
	defer l.tunnels.mu.Unlock()
	l.hangUp()
}

func (l *link) send(event *wire.Tunnel) {
	if l.ended {
		return
	}
	event.Link, event.Serial = l.id, l.sent
	l.sent++
	t, s := l.tunnels, l.session
	t.cfg.Post(func() {
		t.mu.Lock()
		current := t.sessions[s.peer] == s // The next session may use the same link.
		t.mu.Unlock()
		if current {
			t.cfg.Carry(s.link, event)
		}
	})
}

// take passes events on in the order in which they were sent.
func (l *link) take(a arrival) {
	if a.event.Serial != l.taken {
		if l.early == nil {
			l.early = map[uint64]arrival{}
		}
		l.tunnels.waiting -= l.early[a.event.Serial].weight
		l.early[a.event.Serial] = a
		return
	}
	for next := true; next; a, next = l.early[l.taken] {
		delete(l.early, l.taken)
		l.taken++
		if a.event.Purpose == 0 && !a.event.Closes() {
			l.tunnels.queue(a)
		} else if l.tunnels.waiting -= a.weight; a.event.Closes() {
			l.end()
		}
	}
}

func (l *link) hangUp() {
	l.send(&wire.Tunnel{})
	l.end()
}

func (l *link) end() {
	if l.ended {
		return
	}
	for _, a := range l.early {
		l.tunnels.waiting -= a.weight
	}
	l.ended, l.early = true, nil
	delete(l.session.links, l.id)
	l.tunnels.queue(arrival{link: l})
}

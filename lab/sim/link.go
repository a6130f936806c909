package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// The timing of TCP, and of the transport above it.
const (
	handshakeTrips   = 3
	handshakeTimeout = 10 * time.Second
	firstSynRetry    = time.Second
	firstRetransmit  = 200 * time.Millisecond
	maxRetransmit    = 2 * time.Minute
	// maxQueue is how far behind an uplink may be before it drops the answers to new connections.
	maxQueue = 2 * time.Second
)

// handshakeBytes is what each end sends to open a link.
const handshakeBytes = 1000

// link is one end of a connection.
type link struct {
	owner   *process
	peer    *machine
	purpose wire.Purpose
	other   *link // nil until the handshake is done
	closed  bool

	outbox  []segment
	pumping bool
	backoff time.Duration

	uploads   []*upload
	uploading bool
	starved   bool // its upload waits for a relay
	progress  int64
	delivery  wire.Delivery
	socket
}

// segment is something on its way to the other end: a message, a piece or the end.
type segment struct {
	due     time.Duration
	message wire.Message
	piece   *upload
	bytes   int64 // of the message
}

func (l *link) Peer() wire.Addr       { return l.peer.addr }
func (l *link) Site() string          { return l.peer.site.name }
func (l *link) Purpose() wire.Purpose { return l.purpose }
func (l *link) Progress() int64       { return l.progress }

func (l *link) Delivery() wire.Delivery {
	d := l.delivery
	d.RoundTrip = l.roundTrip()
	d.Backlogged = (len(l.uploads) > 0 || (l.uploading && l.burstTook >= pollPause)) && l.other.owner.running() && !l.starved
	return d
}

func (p *process) newLink(peer *machine, purpose wire.Purpose) *link {
	l := &link{owner: p, peer: peer, purpose: purpose}
	p.links = append(p.links, l)
	return l
}

// Dial implements wire.Dialer.
func (p *process) Dial(addr wire.Addr, site string, purpose wire.Purpose) wire.Link {
	w := p.world
	peer := w.network.machines[addr]
	if peer == nil || peer.site.name != site {
		panic(p.name + " dials " + addr.String() + " in site " + site + ", where there is no such machine")
	}
	l := p.newLink(peer, purpose)
	deadline := w.now + handshakeTimeout
	w.after(2*w.latency(p.machine, peer), func() { l.connect(deadline, firstSynRetry) })
	return l
}

func (l *link) connect(deadline, retry time.Duration) {
	w, host := l.owner.world, l.peer.process
	again := func(d, next time.Duration) { w.at(min(w.now+d, deadline), func() { l.connect(deadline, next) }) }
	switch {
	case l.closed:
	case w.now >= deadline:
		l.end(wire.Broken)
	case !w.network.joins(l.owner.machine, l.peer), l.peer.up.busyUntil > w.now+maxQueue, host != nil && host.backlogFull():
		again(retry, 2*retry)
	case host == nil:
		l.end(wire.Refused)
	case !host.running() || !l.owner.running():
		l.delivery.Accepted = true
		if l.purpose == wire.ForSite { // The machine answers keepalives.
			deadline = w.now + handshakeTimeout
		}
		again(pollPause, retry)
	default:
		l.delivery.Accepted = true
		trips := (2*handshakeTrips - 2) * w.latency(l.owner.machine, l.peer)
		sending := max(w.send(l.owner.machine, l.peer, handshakeBytes), w.send(l.peer, l.owner.machine, handshakeBytes))
		if l.owner != host {
			sending += max(l.owner.shakeHands(), host.shakeHands())
		}
		if l.purpose == wire.ForSite {
			w.result.Handshakes++
		}
		w.after(trips+sending, func() { l.establish(host) })
	}
}

func (l *link) establish(host *process) {
	switch {
	case l.closed:
	case host.ended:
		l.end(wire.Broken)
	default:
		l.other = host.newLink(l.owner.machine, l.purpose)
		l.other.other = l
		l.delivery.Established = true
		l.pump()
	}
}

// post gives the link's owner an input. A process that is leaving still hears from its site.
func (l *link) post(input func()) {
	if p := l.owner; !p.ended || (p.leaver == p && l.purpose == wire.ForSite) {
		p.inbox = append(p.inbox, input)
		p.rouse()
	}
}

// Send implements wire.Link.
func (l *link) Send(m wire.Message) {
	if l.closed {
		return
	}
	w := l.owner.world
	w.observe(l, m)
	if w.Encode {
		m = recode(m)
	}
	l.push(segment{message: m})
}

// encodedSize is what a message takes on the wire. Its size in memory would be quicker to find, but then a field that it does not
// even use would draw every schedule afresh.
func (w *world) encodedSize(m wire.Message) int64 {
	w.frame.Reset()
	if err := wire.Encode(&w.frame, m); err != nil {
		panic(err)
	}
	return int64(w.frame.Len())
}

// recode returns a message as its receiver would decode it.
func recode(m wire.Message) wire.Message {
	var frame bytes.Buffer
	err := wire.Encode(&frame, m)
	if err == nil {
		m, err = wire.Decode(frame.Bytes()[0], frame.Bytes()[wire.HeaderLength:])
	}
	if err != nil {
		panic(err)
	}
	return m
}

// Close implements wire.Link.
func (l *link) Close() {
	if !l.closed && l.other != nil {
		l.push(segment{})
	}
	l.end(wire.Broken)
}

func (l *link) end(cause wire.Cause) {
	if l.closed {
		return
	}
	p := l.owner
	l.closed, l.uploads = true, nil
	p.links = slices.DeleteFunc(p.links, func(other *link) bool { return other == l })
	p.world.after(0, func() { l.post(func() { p.core.Closed(l, cause) }) })
}

func (l *link) transmit(s segment) {
	w := l.owner.world
	s.due = w.now + w.latency(l.owner.machine, l.peer)
	if s.message != nil {
		s.bytes = w.encodedSize(s.message)
		s.due += w.send(l.owner.machine, l.peer, packetOverhead+s.bytes)
		s.due += l.owner.carry(s.bytes) + l.peer.process.carry(s.bytes)
		l.delivery.Sent += s.bytes
	}
	l.outbox = append(l.outbox, s)
	if l.other != nil && !l.pumping {
		l.pumping = true
		w.at(s.due, l.pump)
	}
}

// pump delivers the segments that are due, in order. Over a cut it backs off as
// TCP does, so that a link may stay silent long after the cut has healed.
func (l *link) pump() {
	w := l.owner.world
	l.pumping = true
	for len(l.outbox) > 0 && !l.owner.unplugged {
		s := l.outbox[0]
		switch {
		case s.due > w.now:
			w.at(s.due, l.pump)
			return
		case !w.network.passes(l.owner.machine, l.peer), l.other.closed && !w.network.passes(l.peer, l.owner.machine):
			l.backoff = min(max(2*l.backoff, firstRetransmit), maxRetransmit)
			w.after(l.backoff, l.pump)
			return
		case l.other.closed && (len(l.other.outbox) == 0 || l.other.owner.unplugged):
			l.end(wire.Broken) // The peer's kernel resets the connection.
		}
		l.outbox, l.backoff = l.outbox[1:], 0
		l.delivery.Acknowledged += s.bytes
		l.other.receive(s)
	}
	l.pumping = false
}

func (l *link) receive(s segment) {
	switch p := l.owner; {
	case l.closed:
	case s.message != nil:
		l.post(func() { p.core.Receive(l, s.message) })
	case s.piece != nil:
		p.post(func() { p.arrive(l, s.piece) })
	default:
		l.end(wire.Broken)
	}
}

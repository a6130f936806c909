package sim

import (
	"cmp"
	"slices"
	"time"
)

// This file is the model of links that drop what exceeds their rate, and of TCP on them. A connection whose path has no such
// link never comes here.
//
// A connection sends its congestion window as one flight of packets. Each packet uses the links of its path in turn, up to the first
// whose queue has no room for it. If some of a flight arrive, the loss is noticed at once. If none does, the connection and all
// its messages wait for a timeout. So many connections with few packets each are what makes a link slow.

const (
	// ethernetPacket is the default of Scenario.Packet.
	ethernetPacket = 1500
	// initialWindow is in packets. A connection returns to it after a rest.
	initialWindow = 10
	// A loss leaves keptTenths of the window, as in CUBIC.
	keptTenths = 7
)

// congestion is a connection's window, in bytes.
type congestion struct {
	window, threshold int64
	// landed is when the last flight ended, and timeout how long the connection waited if that was lost whole.
	landed, timeout time.Duration
}

func (w *world) packet() int64 { return cmp.Or(w.Packet, ethernetPacket) }

func (p *pipe) drops() bool { return p.queue > 0 }

// full reports whether the pipe would drop some more bytes. An idle one takes a packet of any size.
func (p *pipe) full(now time.Duration, bytes int64) bool {
	return p.drops() && p.busyUntil > now && p.busyUntil-now+p.takes(bytes) > p.queue
}

// pass sends one packet along a path. It returns how long the packet takes, if it arrives.
func (w *world) pass(bytes int64, path []*pipe) (takes time.Duration, arrives bool) {
	for _, p := range path {
		if p.full(w.now, bytes) {
			return 0, false
		}
		takes = max(takes, p.enqueue(w.now, bytes))
	}
	return takes, true
}

// retransmission returns what a message loses to a full queue on its path. The second attempt is taken to arrive.
func (w *world) retransmission(bytes int64, path []*pipe) time.Duration {
	if slices.ContainsFunc(path, func(p *pipe) bool { return p.full(w.now, min(bytes, w.packet())) }) {
		return firstRetransmit
	}
	return 0
}

// fly sends one flight of up to limit bytes. It returns how many arrive, and when the connection can send the next.
func (l *link) fly(limit int64, path []*pipe) (arrived int64, through time.Duration) {
	w, c := l.owner.world, &l.congestion
	packet := w.packet()
	if c.window == 0 {
		c.window, c.threshold = initialWindow*packet, window
	} else if w.now-c.landed > firstRetransmit {
		c.window = min(c.window, initialWindow*packet)
	}
	offered := min(limit, c.window)
	takes := l.roundTrip() * time.Duration(offered) / time.Duration(c.window)
	for sent := int64(0); sent < offered; sent += packet {
		bytes := min(packet, offered-sent)
		if took, arrives := w.pass(bytes, path); arrives {
			arrived, takes = arrived+bytes, max(takes, took)
		}
	}
	w.network.offered += offered
	w.network.dropped += offered - arrived
	c.adjust(offered, arrived, packet)
	if arrived == 0 {
		takes = c.timeout + l.roundTrip()
		l.drained = max(l.drained, w.now+takes)
	}
	c.landed = w.now + takes
	return arrived, c.landed
}

func (c *congestion) adjust(offered, arrived, packet int64) {
	if arrived < offered && c.timeout == 0 {
		c.threshold = max(2*packet, c.window*keptTenths/10/packet*packet)
	}
	switch {
	case arrived == 0:
		c.window, c.timeout = packet, min(max(2*c.timeout, firstRetransmit), maxRetransmit)
		return
	case arrived < offered:
		c.window = c.threshold
	case offered < c.window: // A window that is not used does not grow.
	case c.window < c.threshold:
		c.window = min(2*c.window, c.threshold)
	default:
		c.window = min(c.window+packet, window)
	}
	c.timeout = 0
}

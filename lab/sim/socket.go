package sim

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file is the whole model of a sender's socket, and mirrors what package transport does to a real one.
//
// Invariant: a connection has at most one window in flight, and so moves at most one window for each round trip.
// What it has not sent of that window lies in its send buffer, where a message cannot pass it.

const (
	// windowTime is how much a paced connection keeps in flight beyond two round trips.
	windowTime = 4 * time.Millisecond
	// maxWindow is as large as the kernel lets a send buffer grow by default.
	maxWindow = 4 << 20
	// maxUnsent is the TCP_NOTSENT_LOWAT of every connection.
	maxUnsent = 2 * wire.MaxData
	// minSegments is the fewest packets that a window holds.
	minSegments = 4
	// ordinaryPacket is the length of a packet on Ethernet, of which packetHeaders are those of IP and TCP.
	ordinaryPacket = 1500
	packetHeaders  = 52
)

// socket is the sending side of a connection.
type socket struct {
	// window is the most bytes in flight. While it is zero, only the kernel's limit applies.
	window int64
	// The last burst had so many bytes, and took so long.
	burstBytes int64
	burstTook  time.Duration
	// buffered counts the messages that wait in the send buffer, and drained is when the last will leave it.
	buffered int
	drained  time.Duration
}

// Pace implements swarm.Host.
func (p *process) Pace(to wire.Link, rate int64) {
	l := to.(*link)
	segment := cmp.Or(p.site.Packet, ordinaryPacket) - packetHeaders
	fitted := int64(float64(rate) * (windowTime + 2*l.roundTrip()).Seconds())
	l.window = max(min(fitted, maxWindow), min(rate/16, 16<<10), 2*wire.MinData, minSegments*segment)
}

func (l *link) roundTrip() time.Duration { return 2 * leastLatency(l.owner.machine, l.peer) }

// write sends up to limit bytes. It returns how many it sent, and when the connection can take more.
func (l *link) write(limit int64) (sent int64, through time.Duration) {
	w, window := l.owner.world, cmp.Or(l.window, maxWindow)
	sent, through = w.burst(min(limit, window), &l.owner.up, &l.peer.down)
	acknowledged := w.now + l.roundTrip()*time.Duration(sent)/time.Duration(window)
	l.owner.usage.window = window
	l.owner.usage.windowBound += max(0, acknowledged-through)
	through = max(through, acknowledged)
	l.burstBytes, l.burstTook = sent, through-w.now
	return sent, through
}

// push transmits a message, or the end of the connection, once the piece data ahead of it has left the send buffer.
func (l *link) push(s segment) {
	w := l.owner.world
	if l.drained = max(l.drained, w.now+l.backlog()); l.drained > w.now || l.buffered > 0 {
		l.buffered++
		w.at(l.drained, func() {
			l.buffered--
			l.transmit(s)
		})
		return
	}
	l.transmit(s)
}

// backlog returns how long the unsent data in the send buffer takes to leave, at the pace of the last burst. A round
// trip's worth of the window is on its way already, and so is that burst.
func (l *link) backlog() time.Duration {
	if l.window == 0 || len(l.uploads) == 0 || l.burstBytes == 0 {
		return 0 // Links between sites are not paced, and the daemon keeps them under their rate.
	}
	var unsent int64
	for _, u := range l.uploads {
		unsent += u.left
	}
	takes := func(bytes int64) time.Duration {
		return l.burstTook * time.Duration(bytes) / time.Duration(l.burstBytes)
	}
	return max(0, min(takes(min(unsent, maxUnsent)), takes(l.window-l.burstBytes)-l.roundTrip()))
}

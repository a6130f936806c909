package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file is the whole model of a sender's socket, and mirrors what package transport does to a real one.
//
// Invariant: a connection has at most one window in flight, and so moves at most one window for each round trip.
// About one frame more lies unsent in its send buffer, where a message cannot pass it.

// window is as large as the kernel lets a send buffer grow by default.
const window = 4 << 20

// socket is the sending side of a connection.
type socket struct {
	// The last burst had so many bytes, and took so long.
	burstBytes int64
	burstTook  time.Duration
	// buffered counts the messages that wait in the send buffer, and drained is when the last will leave it.
	buffered int
	drained  time.Duration

	congestion congestion
}

// Queued implements wire.Link.
func (l *link) Queued() (bytes int64) {
	for _, u := range l.uploads {
		bytes += u.left
	}
	return bytes
}

func (l *link) roundTrip() time.Duration { return 2 * leastLatency(l.owner.machine, l.peer) }

// write sends up to limit bytes. It returns how many it sent, and when the connection can take more.
func (l *link) write(limit int64) (sent int64, through time.Duration) {
	w := l.owner.world
	limit = min(limit, cmp.Or(w.Turn, window))
	if pipes := path(l.owner.machine, l.peer); slices.ContainsFunc(pipes, (*pipe).drops) {
		sent, through = l.fly(limit, pipes)
	} else {
		sent, through = w.burst(limit, pipes...)
	}
	l.peer.countEntry(l.owner.machine, sent)
	acknowledged := w.now + l.roundTrip()*time.Duration(sent)/window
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

// backlog returns how long the unsent data in the send buffer takes to leave, at the pace of the last burst.
func (l *link) backlog() time.Duration {
	if l.peer.site != l.owner.site || len(l.uploads) == 0 || l.burstBytes == 0 {
		return 0 // The daemon keeps links between sites under their rate.
	}
	unsent := transport.FrameLength(float64(l.burstBytes) / l.burstTook.Seconds())
	if unsent == wire.MaxData {
		unsent *= 2
	}
	return l.burstTook * time.Duration(min(unsent, l.Queued())) / time.Duration(l.burstBytes)
}

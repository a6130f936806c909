package sim

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	wanLatency = 40 * time.Millisecond
	// maxSiteJitter matters only to a site that is scaled down, whose long round trip is as steady as the lab makes it.
	maxSiteJitter = time.Millisecond
	// burstTime is how long one sender keeps a pipe before the next has its turn. Real connections take turns by the
	// packet. With turns of 40 ms, a swarm on busy links was a third slower here than on real sockets.
	burstTime = 4 * time.Millisecond
	// minBurst is the least that a connection keeps in flight, however thin its link.
	minBurst = 16 << 10
	// packetOverhead is what TCP, IP and TLS add to a message.
	packetOverhead = 90
	// pollPause is how often a transfer that is held up looks again.
	pollPause = 100 * time.Millisecond
)

// network is the routes between machines.
type network struct {
	machines map[wire.Addr]*machine
	cuts     []*cut
	// offered counts the bytes of pieces that were sent over links that drop, and dropped those that did not arrive.
	offered, dropped int64
}

func newNetwork() network { return network{machines: map[wire.Addr]*machine{}} }

// cut loses some packets.
type cut struct {
	loses func(from, to *machine) bool
}

// passes reports whether a packet would arrive.
func (n *network) passes(from, to *machine) bool {
	return from == to || (!to.off && !n.loses(from, to))
}

func (n *network) loses(from, to *machine) bool {
	return slices.ContainsFunc(n.cuts, func(c *cut) bool { return c.loses(from, to) })
}

// parts reports whether a cut lies between two machines, either way.
func (n *network) parts(a, b *machine) bool { return n.loses(a, b) || n.loses(b, a) }

// joins reports whether packets pass both ways, as a handshake or bulk data needs.
func (n *network) joins(a, b *machine) bool { return n.passes(a, b) && n.passes(b, a) }

// leastLatency is the time that a packet takes one way, without jitter or queues.
func leastLatency(from, to *machine) time.Duration {
	switch {
	case from == to:
		return 10 * time.Microsecond
	case from.site != to.site:
		return wanLatency
	default:
		return from.site.Latency
	}
}

func (w *world) latency(from, to *machine) time.Duration {
	least := leastLatency(from, to)
	if from.site == to.site {
		return least + w.upTo(min(least/2, maxSiteJitter))
	}
	return least + w.upTo(least/2)
}

// pipe is a bottleneck. Every transfer has one burst in it at a time, so those
// that share it take turns, and one that is held up elsewhere leaves its share.
type pipe struct {
	rate      int64
	throttles []int64 // the rates that faults hold it to
	// queue, if set, is the most traffic that may wait. The rest is dropped; see loss.go.
	queue     time.Duration
	busyUntil time.Duration
	worked    time.Duration // for so long in all, by busyUntil
}

// crawl is the rate of a throttled pipe, unless the fault names another.
const crawl = 64 << 10

func (p *pipe) speed() int64 {
	if len(p.throttles) > 0 {
		return slices.Min(p.throttles)
	}
	return p.rate
}

// burst sends up to limit bytes through some pipes. It returns how many it sent,
// and when the last of them is through.
func (w *world) burst(limit int64, pipes ...*pipe) (sent int64, through time.Duration) {
	sent = limit
	for _, p := range pipes {
		sent = min(sent, max(minBurst, w.ThinWindow, p.speed()*int64(burstTime)/int64(time.Second)))
	}
	for _, p := range pipes {
		through = max(through, w.now+p.enqueue(w.now, sent))
	}
	return sent, through
}

func (p *pipe) takes(bytes int64) time.Duration {
	return time.Duration(bytes * int64(time.Second) / p.speed())
}

// enqueue adds bytes to the pipe's queue, and returns how long they take to get through.
func (p *pipe) enqueue(now time.Duration, bytes int64) time.Duration {
	takes := p.takes(bytes)
	p.busyUntil = max(p.busyUntil, now) + takes
	p.worked += takes
	return p.busyUntil - now
}

// path returns the links between two machines, in the order in which a packet meets them.
func path(from, to *machine) []*pipe { return append(crossing(from, to, &from.up), &to.down) }

// send returns how long some bytes wait behind other traffic, on each link between two machines.
func (w *world) send(from, to *machine, bytes int64) time.Duration {
	if from == to {
		return 0
	}
	pipes := path(from, to)
	wait := w.retransmission(bytes, pipes)
	for _, p := range pipes {
		wait += p.enqueue(w.now, bytes)
	}
	return wait
}

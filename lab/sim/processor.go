package sim

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Processors says what work costs a daemon. With the zero value it costs nothing.
type Processors struct {
	// Cores is how many do the handshakes, and carry the messages. The loop has another.
	Cores int
	// Handshake is what each end pays to open a link. Message is what each pays for a message, and Kilobyte what that many
	// bytes add to it.
	Handshake, Message, Kilobyte time.Duration
	// Timed charges each turn of a node's loop the processor time that it takes here. That shows work which grows with the
	// site, but the run no longer depends on its seed alone. Use it to measure. See journal/ten-thousand-members.md.
	Timed bool
}

// RealProcessors returns the costs that were measured on real daemons with two cores.
func RealProcessors() Processors {
	return Processors{Cores: 2, Handshake: 600 * time.Microsecond, Message: 40 * time.Microsecond, Kilobyte: 10 * time.Microsecond}
}

const (
	// listenBacklog is how many connections a kernel queues for its daemon. It drops the first packets of any more.
	listenBacklog = 4096
	// admitted is how many handshakes a daemon works on at once, and so how many a message can wait behind.
	admitted = 64
)

// processor is the work that lies ahead of one process, apart from its loop.
type processor struct {
	messagesUntil, handshakesUntil time.Duration
}

// share returns how long some work takes all the cores.
func (c Processors) share(work time.Duration) time.Duration {
	return work / time.Duration(max(c.Cores, 1))
}

// backlogFull reports whether the process's kernel has no room for another connection.
func (p *process) backlogFull() bool {
	w := p.world
	return p.handshakesUntil > w.now+w.Processors.share(listenBacklog*w.Processors.Handshake)
}

// shakeHands returns how long the process takes to get through one more handshake.
func (p *process) shakeHands() time.Duration {
	w := p.world
	p.handshakesUntil = max(p.handshakesUntil, w.now) + w.Processors.share(w.Processors.Handshake)
	return p.handshakesUntil - w.now
}

// carry returns how long the process takes to get through one more message, in or out. A nil process takes no time.
func (p *process) carry(bytes int64) time.Duration {
	if p == nil {
		return 0
	}
	w, costs := p.world, p.world.Processors
	takes := costs.share(costs.Message + time.Duration(bytes)*costs.Kilobyte/1000)
	p.messagesUntil = max(p.messagesUntil, w.now) + takes
	if p.handshakesUntil <= w.now {
		return p.messagesUntil - w.now
	}
	p.handshakesUntil += takes
	return p.messagesUntil - w.now + min(p.handshakesUntil-w.now, costs.share(admitted*costs.Handshake))
}

// timeTurn is called when a turn begins. It returns the function that ends it, which keeps the loop busy for as long as it took.
func (p *process) timeTurn() (end func()) {
	runtime.LockOSThread()
	began := threadTime()
	return func() {
		p.busyUntil = max(p.busyUntil, p.world.now+threadTime()-began)
		runtime.UnlockOSThread()
	}
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Every system that Kettle builds for has this clock.
	return time.Duration(t.Nano())
}

// Package cpu keeps a daemon on as few cores as its work needs.
//
// Go wakes a spare thread whenever a goroutine becomes runnable and a core is
// free. A node at a moderate rate does little between two messages, and on a
// large machine those wake-ups cost more than its hashing does.
package cpu

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	// window is the least time over which use is measured. A glance is enough to see that the cores are full while
	// work waits, as when a fast transfer begins.
	window = 80 * time.Millisecond
	glance = 8 * time.Millisecond
	full   = 0.75
	// Cores are added when fewer than spare of them are idle, or when the share in use is above busy. Their number is
	// halved when the share in use has stayed below quiet for the duration calm.
	spare = 0.5
	busy  = 0.9
	quiet = 0.15
	calm  = 2 * time.Second
	// Where other work fills the machine, a thread that waits for its turn is in use too. That wait takes system calls
	// to learn, so it counts only for a process that gets more than this part of one core.
	working = 0.15
	// On a machine that leaves it even less, cores are added when each has more than crowd runnable goroutines.
	crowd = 32
	// A node that fills more than a few cores is copying at full speed, and gets more in larger steps.
	few = 4
	// A process that uses less than this part of one core is idle. It is well below what niceness leaves to one thread.
	idle = 0.03
	// At full speed a heap of a few megabytes is collected dozens of times a second, and each time
	// every core stops. A ballast lets this much more garbage gather, whatever the heap's size.
	ballastLength = 32 << 20
)

// Governor sets GOMAXPROCS, up to what it was at the start.
type Governor struct {
	background        bool // see NewGovernor
	most, now         int
	measured, glanced sample
	delays            delays
	needed            time.Time // when the cores were last more than quiet
	ballast           []byte    // never touched; see ballastLength
}

// sample is how much CPU time the process had used at some moment.
type sample struct {
	at   time.Time
	used time.Duration
}

// NewGovernor takes charge of the process's GOMAXPROCS and timer slack. Call it
// before the process does any work.
//
// Background says that the process runs at a low priority; see [LowerPriority]. On a busy machine each of its threads
// then gets a small part of a core however much work waits, so use says nothing about how many cores are needed. Such a
// process gets all of them whenever it is not idle.
func NewGovernor(background bool) *Governor {
	loosenTimers()
	first := sample{time.Now(), used()}
	return &Governor{
		background: background, most: runtime.GOMAXPROCS(1), now: 1, measured: first, glanced: first,
		delays: delays{threads: os.DirFS("/proc/self/task")},
	}
}

// Adjust fits the cores to their use. Call it often under load.
func (g *Governor) Adjust(now time.Time) {
	if now.Sub(g.glanced.at) < glance || g.most == 1 {
		return
	}
	g.use(g.observe(sample{now, used()}, queued))
}

// Rush takes all the cores, for work on the machine's own disk that is about to begin. Such work can fill them from its first moment,
// and gives no occasion to call Adjust.
func (g *Governor) Rush(now time.Time) {
	g.needed, g.measured = now, sample{now, used()}
	g.use(g.most)
}

func (g *Governor) use(next int) {
	if next == g.now {
		return
	}
	g.now = next
	runtime.GOMAXPROCS(next)
	if next <= few {
		g.ballast = nil
	} else if g.ballast == nil {
		g.ballast = make([]byte, ballastLength)
	}
	if next == 1 { // The rush is over, and an idle process collects no garbage by itself.
		debug.FreeOSMemory()
	}
}

// observe returns how many cores to use. Waiting counts the goroutines that wait for one.
func (g *Governor) observe(s sample, waiting func() int) int {
	shareSince := func(earlier sample) float64 {
		return float64(s.used-earlier.used) / float64(s.at.Sub(earlier.at)) / float64(g.now)
	}
	next := g.now
	switch {
	case shareSince(g.glanced) > full && waiting() >= g.now:
		next, g.measured = g.fit(s.at, 1, 0), s
	case s.at.Sub(g.measured.at) >= window:
		share := shareSince(g.measured)
		if share*float64(g.now) > working {
			share *= g.delays.stretch()
		}
		next, g.measured = g.fit(s.at, share, waiting()), s
	}
	g.glanced = s
	return next
}

// fit returns how many cores to use, given the share of the present ones in use
// and the number of goroutines that wait for one.
func (g *Governor) fit(now time.Time, share float64, waiting int) int {
	switch {
	case g.background && share*float64(g.now) > idle:
		g.needed = now
		return g.most
	case share > min(busy, 1-spare/float64(g.now)) || waiting > crowd*g.now:
		g.needed = now
		if g.now < few {
			return min(few*g.now, g.most)
		}
		return min(2*few*g.now, g.most)
	case share > quiet:
		g.needed = now
	case now.Sub(g.needed) > calm:
		g.needed = now
		return max(g.now/2, 1)
	}
	return g.now
}

func queued() int {
	sample := [...]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample[:])
	return int(sample[0].Value.Uint64())
}

func used() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Package loop runs a state machine on one goroutine, and owns the workers that do its slow jobs and post their results
// to it.
//
// Invariant: the loop waits for nothing but its next event. The parts of the state machine are given a [Queue], none of
// whose methods can wait. Only code that runs outside is given the [Loop], which can also wait for an event to be run.
package loop

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// batch bounds the events that are handled between two flushes.
const batch = 256

// ErrStopped is what a caller gets from a loop that has stopped.
var ErrStopped = errcode.New(errcode.Unavailable, "the node is stopping; start it again")

// Machine is the state that a loop owns.
type Machine interface {
	// Wake tells the machine the time, before a batch of events.
	Wake(now time.Time)
	// Flush follows a batch, and returns when to wake next without an event.
	Flush() time.Time
}

// Queue is a loop's events, and the workers that report to it. It has no bound, so whoever posts at the pace of another
// machine must limit how many of its events are queued.
type Queue struct {
	mu     sync.Mutex // guards events
	events []func()
	posted chan struct{} // has a signal whenever there are events

	ctx     context.Context // It is the workers' lifetime.
	workers sync.WaitGroup
}

// Post has the loop run an event, after those that were posted before. Any goroutine may call it, the loop included.
func (q *Queue) Post(event func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.events = append(q.events, event)
	q.signal()
}

func (q *Queue) signal() {
	select {
	case q.posted <- struct{}{}:
	default:
	}
}

// take moves the next batch of events to buffer.
func (q *Queue) take(buffer []func()) []func() {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := copy(buffer, q.events)
	if q.events = slices.Delete(q.events, 0, n); len(q.events) > 0 {
		q.signal()
	}
	return buffer[:n]
}

// Work starts a worker. Only the loop calls it.
func (q *Queue) Work(job func()) { q.workers.Go(job) }

// Context returns the context for workers. [Loop.Stop] cancels it.
func (q *Queue) Context() context.Context { return q.ctx }

// Loop is a queue as other goroutines see it. Its own methods wait.
type Loop struct {
	*Queue
	stop context.CancelFunc
}

// New returns a loop that queues events until it is run.
func New() *Loop {
	ctx, stop := context.WithCancel(context.Background())
	return &Loop{Queue: &Queue{posted: make(chan struct{}, 1), ctx: ctx}, stop: stop}
}

// Run handles events until ctx ends. It calls observe whenever the time of the next waking changes.
func (l *Loop) Run(ctx context.Context, m Machine, observe func(now time.Time)) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var due time.Time
	buffer := make([]func(), batch)
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.posted:
		case <-timer.C:
			due = time.Time{}
		}
		events := l.take(buffer)
		now := time.Now() // No event is handled at a time before it was posted.
		m.Wake(now)
		for _, event := range events {
			event()
		}
		clear(events)
		if next := m.Flush(); !next.Equal(due) {
			due = next
			timer.Reset(time.Until(next))
			observe(now)
		}
	}
}

// Call is Post, and waits until the event has run.
func (l *Loop) Call(event func()) error { return l.CallWithin(context.Background(), event) }

// CallWithin is Call, but stops waiting when ctx ends. The event may still run.
func (l *Loop) CallWithin(ctx context.Context, event func()) error {
	done := make(chan struct{})
	l.Post(func() {
		event()
		close(done)
	})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-l.ctx.Done():
		return ErrStopped
	}
}

// Watch checks on the loop every period, and calls alive each time that it has run an event. It returns true if the
// loop fails patience checks in a row, and false once it has been stopped.
//
// It counts checks and not time. A pause of the whole process, as under SIGSTOP, is then one check however long it
// lasts.
func (l *Loop) Watch(period time.Duration, patience int, alive func()) (stuck bool) {
	var ran atomic.Bool
	for missed := 0; missed < patience; {
		l.Post(func() { ran.Store(true) })
		select {
		case <-l.ctx.Done():
			return false
		case <-time.After(period):
		}
		if missed++; ran.Swap(false) {
			missed = 0
			alive()
		}
	}
	return true
}

// Stop tells the workers to finish, and releases every caller.
func (l *Loop) Stop() { l.stop() }

// Wait returns once every worker has finished.
func (l *Loop) Wait() { l.workers.Wait() }

// Turns runs workers one after another, in the order of the calls. The loop owns it.
type Turns struct{ last chan struct{} }

// Take starts a worker that runs job after all earlier ones. The channel is
// closed when the job is done.
func (t *Turns) Take(q *Queue, job func()) <-chan struct{} {
	previous, done := t.last, make(chan struct{})
	t.last = done
	q.Work(func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		job()
	})
	return done
}

// Latest reports whether no turn has been taken since the one that returned done.
func (t *Turns) Latest(done <-chan struct{}) bool { return t.last == done }

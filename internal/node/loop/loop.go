// Package loop runs a state machine on one goroutine, and owns the workers that
// do its slow jobs and post their results to it.
package loop

import (
	"context"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// batch bounds the events that are handled between two flushes, and also the queue. Post blocks while the queue is
// full, so a link then stops reading.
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

// Loop is a queue of events, and the workers that report to it.
type Loop struct {
	events chan func()

	ctx     context.Context // It is the workers' lifetime.
	stop    context.CancelFunc
	workers sync.WaitGroup
}

// New returns a loop that queues events until it is run.
func New() *Loop {
	l := &Loop{events: make(chan func(), batch)}
	l.ctx, l.stop = context.WithCancel(context.Background())
	return l
}

// Run handles events until ctx ends. It calls observe whenever the time of the
// next waking changes.
func (l *Loop) Run(ctx context.Context, m Machine, observe func(now time.Time)) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var due time.Time
	for {
		event := func() {}
		select {
		case <-ctx.Done():
			return
		case event = <-l.events:
		case <-timer.C:
			due = time.Time{}
		}
		now := time.Now()
		m.Wake(now)
		event()
		for range min(len(l.events), batch) {
			(<-l.events)()
		}
		if next := m.Flush(); !next.Equal(due) {
			due = next
			timer.Reset(time.Until(next))
			observe(now)
		}
	}
}

// Post has the loop run an event. The loop itself must not call it.
func (l *Loop) Post(event func()) {
	select {
	case l.events <- event:
	case <-l.ctx.Done():
	}
}

// Call is Post, and waits until the event has run.
func (l *Loop) Call(event func()) error { return l.CallWithin(context.Background(), event) }

// CallWithin is Call, but stops waiting when ctx ends. The event may still run.
func (l *Loop) CallWithin(ctx context.Context, event func()) error {
	done, events := make(chan struct{}), l.events
	run := func() {
		event()
		close(done)
	}
	for {
		select {
		case events <- run:
			events = nil
		case <-done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-l.ctx.Done():
			return ErrStopped
		}
	}
}

// Work starts a worker. Only the loop calls it.
func (l *Loop) Work(job func()) { l.workers.Go(job) }

// Context returns the context for workers. Stop cancels it.
func (l *Loop) Context() context.Context { return l.ctx }

// Stop tells the workers to finish, and releases every caller.
func (l *Loop) Stop() { l.stop() }

// Wait returns once every worker has finished.
func (l *Loop) Wait() { l.workers.Wait() }

// Turns runs workers one after another, in the order of the calls. The loop owns it.
type Turns struct{ last chan struct{} }

// Take starts a worker that runs job after all earlier ones. The channel is
// closed when the job is done.
func (t *Turns) Take(l *Loop, job func()) <-chan struct{} {
	previous, done := t.last, make(chan struct{})
	t.last = done
	l.Work(func() {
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

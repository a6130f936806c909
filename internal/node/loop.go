package node

import (
	"context"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/member"
	"github.com/kettle-swarm/kettle/internal/problem"
)

// batch bounds the events handled between two flushes, and those that may queue.
// A link whose event finds the queue full stops reading.
const batch = 256

var errStopped = problem.New(problem.Unavailable, "the node is stopping; start it again")

// loop is the goroutine that owns the member, and the workers that report to it.
type loop struct {
	member *member.Member
	events chan func()

	ctx     context.Context //nolint:containedctx // It is the workers' lifetime.
	stop    context.CancelFunc
	workers sync.WaitGroup
}

func newLoop() *loop {
	l := &loop{events: make(chan func(), batch)}
	l.ctx, l.stop = context.WithCancel(context.Background())
	return l
}

func (l *loop) run(ctx context.Context, observe func(now time.Time)) {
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
		l.member.Wake(now)
		event()
		for range min(len(l.events), batch) {
			(<-l.events)()
		}
		if next := l.member.Flush(); !next.Equal(due) {
			due = next
			timer.Reset(time.Until(next))
			observe(now)
		}
	}
}

// post has the loop run an event. The loop itself must not call it.
func (l *loop) post(event func()) {
	select {
	case l.events <- event:
	case <-l.ctx.Done():
	}
}

// call is post, and waits until the event has run.
func (l *loop) call(event func()) error { return l.callWithin(context.Background(), event) }

// callWithin is call, but stops waiting when ctx ends. The event may still run.
func (l *loop) callWithin(ctx context.Context, event func()) error {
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
			return errStopped
		}
	}
}

// work starts a worker. Only the loop calls it.
func (l *loop) work(job func()) { l.workers.Go(job) }

func (l *loop) wait() { l.workers.Wait() }

// turns runs workers one after another, in the order of the calls.
type turns struct{ last chan struct{} }

func (t *turns) take(l *loop, job func()) {
	previous, done := t.last, make(chan struct{})
	t.last = done
	l.work(func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		job()
	})
}

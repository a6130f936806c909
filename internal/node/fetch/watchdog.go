package fetch

import (
	"sync"
	"time"
)

// lastChance is the length of a watchdog's second step, at the end of its limit.
const lastChance = 200 * time.Millisecond

// watchdog ends a wait that goes on too long. It expires in two steps, because a
// process that was frozen wakes to find its timers due and the bytes that it was
// waiting for in its socket. Hanging up then would make the origin send them twice.
type watchdog struct {
	bark func()
	// excuse says for how long an expired wait may go on, once. It may take a
	// moment to find out, and a wait that ends meanwhile is held up until it has.
	excuse func() time.Duration
	// bounded says whether something else will end a wait that began at some time. It then goes on.
	bounded func(since time.Time) bool

	mu                      sync.Mutex
	timer                   *time.Timer
	began                   time.Time
	due                     time.Time // zero while nothing is watched
	warned, excused, barked bool
}

// start begins a wait, or begins it again.
func (w *watchdog) start(limit time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.warned, w.excused, w.began = false, false, time.Now()
	w.set(limit - lastChance)
}

// stop ends a wait, and reports whether any has gone on too long.
func (w *watchdog) stop() (barked bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.due = time.Time{}
	w.timer.Stop()
	return w.barked
}

func (w *watchdog) set(d time.Duration) {
	if w.due = time.Now().Add(d); w.timer == nil {
		w.timer = time.AfterFunc(d, w.expire)
	} else {
		w.timer.Reset(d)
	}
}

func (w *watchdog) expire() {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.due.IsZero() || time.Now().Before(w.due): // It was meant for an earlier wait.
	case !w.warned:
		w.warned = true
		w.set(lastChance)
	case w.bounded(w.began):
		w.set(lastChance)
	case !w.extend():
		w.barked = true
		w.bark()
	}
}

// extend reports whether the wait has an excuse that it has not used.
func (w *watchdog) extend() bool {
	if w.excused {
		return false
	}
	more := w.excuse()
	if w.excused = more > 0; w.excused {
		w.set(more)
	}
	return w.excused
}

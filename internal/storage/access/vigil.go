package access

import (
	"sync"
	"time"
)

// maxBehind bounds how long files are held back. A node that reaches no coordinator must still serve its peers.
const maxBehind = 5 * time.Second

// Vigil notices that a node has been paused for so long that its public files may have turned private unheard. The node is then behind, and
// gives out no file until it has asked. The zero value is never behind. It is safe for concurrent use.
type Vigil struct {
	mu  sync.Mutex
	due time.Time
	// since is when the node was found to be behind, or zero.
	since   time.Time
	waiting []func()
}

// check runs with mu held. Whichever goroutine wakes first after a pause finds that out.
func (v *Vigil) check() (behind bool) {
	if now := time.Now(); v.since.IsZero() && !v.due.IsZero() && now.After(v.due) {
		v.since, v.due = now, time.Time{}
		time.AfterFunc(maxBehind, func() { v.CaughtUp(now) })
	}
	return !v.since.IsZero()
}

// Expect says that the next call comes within some time, unless the node is paused. It reports whether the node is behind.
func (v *Vigil) Expect(within time.Duration) (behind bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	behind = v.check()
	v.due = time.Now().Add(within)
	return behind
}

// CaughtUp says that the node has had answers to questions that it asked at some time.
func (v *Vigil) CaughtUp(asked time.Time) {
	v.mu.Lock()
	var waiting []func()
	if v.check() && !asked.Before(v.since) {
		waiting, v.waiting, v.since = v.waiting, nil, time.Time{}
	}
	v.mu.Unlock()
	for _, resume := range waiting {
		resume()
	}
}

// Defer reports whether the node is behind. If so, resume is called once it has caught up, and must not block.
func (v *Vigil) Defer(resume func()) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	behind := v.check()
	if behind {
		v.waiting = append(v.waiting, resume)
	}
	return behind
}

// Wait returns once the node is not behind.
func (v *Vigil) Wait() {
	if caughtUp := make(chan struct{}); v.Defer(func() { close(caughtUp) }) {
		<-caughtUp
	}
}

package access

import (
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxBehind bounds how long files are held back from one asker. A node that stays out of its site's reach must still serve.
const maxBehind = 5 * time.Second

// Vigil knows whether a node's public files may have turned private unheard, as after a start, a pause or a cut. The node is then behind,
// and holds back its files until it has asked its site. Each asker has a wait of its own, since a new one may be the first sign that a
// cut has ended. The zero value is never behind. It is safe for concurrent use.
type Vigil struct {
	mu sync.Mutex
	// ask is set by Watch.
	ask func()
	// The node is behind from until on. An answer counts only if it was asked for after lapsed.
	until, lapsed time.Time
	// waiting has, for each asker whose wait is running, what to call at its end. It has nil for those whose wait has run out.
	waiting map[wire.Addr]*[]func()
}

// Watch makes the node behind. Ask is called whenever somebody begins to wait, and must not block.
func (v *Vigil) Watch(ask func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.ask, v.waiting = ask, map[wire.Addr]*[]func(){}
}

// CaughtUp says that the site has answered questions that were asked at some time, and for how long after that the answers will do.
// It reports whether they still do.
func (v *Vigil) CaughtUp(asked time.Time, life time.Duration) (current bool) {
	v.mu.Lock()
	var ended map[wire.Addr]*[]func()
	if current = !asked.Before(v.lapsed) && time.Since(asked) < life; current {
		v.until, ended, v.waiting = asked.Add(life), v.waiting, map[wire.Addr]*[]func(){}
	}
	v.mu.Unlock()
	for _, calls := range ended {
		callAll(calls)
	}
	return current
}

// Lapse says that the answers so far came from only a part of the site.
func (v *Vigil) Lapse() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.until, v.lapsed = time.Time{}, time.Now()
}

// InReach says that the site can be asked now. Those whose wait has run out must wait again.
func (v *Vigil) InReach() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for asker, calls := range v.waiting {
		if calls == nil {
			delete(v.waiting, asker)
		}
	}
	if len(v.waiting) > 0 {
		v.ask()
	}
}

// Defer reports whether an asker has to wait. If so, resume is called when the wait ends, and must not block.
func (v *Vigil) Defer(asker wire.Addr, resume func()) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.ask == nil || time.Now().Before(v.until) {
		return false
	}
	calls, known := v.waiting[asker]
	if !known {
		calls = new([]func())
		v.waiting[asker] = calls
		time.AfterFunc(maxBehind, func() { v.runOut(asker, calls) })
		v.ask()
	}
	if calls != nil {
		*calls = append(*calls, resume)
	}
	return calls != nil
}

func (v *Vigil) runOut(asker wire.Addr, calls *[]func()) {
	v.mu.Lock()
	running := v.waiting[asker] == calls
	if running {
		v.waiting[asker] = nil
	}
	v.mu.Unlock()
	if running {
		callAll(calls)
	}
}

func callAll(calls *[]func()) {
	for i := 0; calls != nil && i < len(*calls); i++ {
		(*calls)[i]()
	}
}

// Wait is Defer for an asker that has no address, such as a user of this machine. It returns when the wait has ended.
func (v *Vigil) Wait() {
	if ended := make(chan struct{}); v.Defer(wire.Addr{}, func() { close(ended) }) {
		<-ended
	}
}

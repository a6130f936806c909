package transfer

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// diskPatience is how long the site waits for a failing disk, before it fetches that disk's files again.
	diskPatience = 8 * time.Second
	// After a wait in vain, it does not wait for that disk again for diskDistrust. A release of many files would otherwise
	// wait for each in turn.
	diskDistrust = time.Minute
)

// recovery is the site's wait for the whole files that this node's disk has just failed to read. Many errors pass, and a small
// file has no slack for a second fetch. It belongs to the loop.
type recovery struct {
	loop     *coreLoop
	patience time.Duration // diskPatience, except in tests
	keys     map[source.Key]bool
	// timer ends the wait. It is set while there are any keys.
	timer  *time.Timer
	gaveUp time.Time
}

// add has the site wait for a file.
func (r *recovery) add(key source.Key) {
	if time.Since(r.gaveUp) < diskDistrust {
		return
	}
	r.keys[key] = true
	r.loop.core.SetRecovering(key, true)
	if r.timer != nil {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(r.patience, func() {
		r.loop.Post(func() {
			if r.timer == timer {
				r.giveUp()
			}
		})
	})
	r.timer = timer
}

// remove ends the wait for a file, if there is one.
func (r *recovery) remove(key source.Key) {
	if !r.keys[key] {
		return
	}
	r.loop.core.SetRecovering(key, false)
	if delete(r.keys, key); len(r.keys) == 0 {
		r.timer.Stop()
		r.timer = nil
	}
}

func (r *recovery) giveUp() {
	r.gaveUp = time.Now()
	for key := range r.keys {
		r.remove(key)
	}
}

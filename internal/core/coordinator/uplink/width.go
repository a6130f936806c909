package uplink

import (
	"math"
	"time"
)

const (
	// widthGain is by how much twice as many leases must raise a link's rate to be kept.
	widthGain = 1.5
	// widthRest is how many times as many leases as were tried must end before the next trial, after one that gained nothing.
	widthRest = 8
)

// Width finds out whether a link that is given fewer leases than it has slots is really thin. It looks the same if each of its
// connections is slow, and only more leases tell the two apart.
type Width struct {
	// gained is set once more leases have raised the rate.
	gained bool
	// rest is how many leases must end before the next trial.
	rest  int
	trial *widthTrial
}

// widthTrial is judged once all the leases that it has added are back, since the first to end would flatter it.
type widthTrial struct {
	leases, before float64
	ungranted      int
	bytes          int64
	linkTime       time.Duration
}

// Least returns how many leases the link should have, however thin it seems. That is any number once a trial has gained, and
// the route's search for slots takes over.
func (w *Width) Least() float64 {
	if w.gained {
		return math.Inf(1)
	}
	if w.trial != nil {
		return w.trial.leases
	}
	return 0
}

// Try begins a trial if one is due, of twice the leases with which the link has some rate.
func (w *Width) Try(leases, rate float64) {
	if !w.gained && w.trial == nil && w.rest == 0 && rate > 0 {
		w.trial = &widthTrial{leases: 2 * leases, before: rate, ungranted: int(leases)}
	}
}

// Grant notes a new lease, and reports whether it is part of a trial.
func (w *Width) Grant() (tries bool) {
	if tries = w.trial != nil && w.trial.ungranted > 0; tries {
		w.trial.ungranted--
	}
	return tries
}

// Observe is as [Flow.Observe].
func (w *Width) Observe(tries bool, bytes int64, part time.Duration) {
	if w.rest = max(w.rest-1, 0); tries && w.trial != nil {
		w.trial.bytes += bytes
		w.trial.linkTime += part
	}
}

// Judge ends a trial that has had all its leases. Call it only while none of those is running.
func (w *Width) Judge() {
	t := w.trial
	if t == nil || t.ungranted > 0 {
		return
	}
	if w.trial = nil; float64(t.bytes) > widthGain*t.before*t.linkTime.Seconds() {
		w.gained = true
	} else {
		w.rest = widthRest * int(t.leases)
	}
}

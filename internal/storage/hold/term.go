package hold

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// term is the time for which a hold lasts. It is measured by the machine's uptime, so that no step of the wall clock ends it.
// Nothing proves how long a machine was off, so that time does not count.
type term struct {
	// Until is for people to read.
	Until time.Time `json:"until,omitzero"`
	// It ends at this Uptime of this Boot.
	Boot   string        `json:"boot,omitempty"`
	Uptime time.Duration `json:"uptime,omitempty"`
	// Most is what was left when it was last measured afresh. After a restart of the machine, it has that again.
	Most time.Duration `json:"most,omitempty"`
}

// longestTerm keeps every sum from overflowing.
const longestTerm = 100 * 365 * 24 * time.Hour

func newTerm(length time.Duration) term {
	if length <= 0 {
		return term{}
	}
	length = min(length, longestTerm)
	return term{Until: time.Now().Add(length).Round(0), Boot: thisBoot(), Uptime: vfs.Uptime() + length, Most: length}
}

func (t term) isOfThisBoot() bool { return t.Boot != "" && t.Boot == thisBoot() }

// left is not positive once the term is over.
func (t term) left() time.Duration {
	switch {
	case t.isOfThisBoot():
		return t.Uptime - vfs.Uptime()
	case isOtherBoot(t.Boot):
		return t.Most
	default: // It is empty, or names no boot.
		return time.Until(t.Until)
	}
}

// atLeast returns a term that has some time left, or more.
func (t term) atLeast(length time.Duration) term {
	if length > 0 && length > t.left() {
		return newTerm(length)
	}
	return t
}

// remeasured returns the same term by the present clocks, and reports whether that should be saved: the machine has
// restarted, its clock has been set, or much of the term has passed.
func (t term) remeasured() (_ term, changed bool) {
	left := t.left()
	if left <= 0 || (time.Until(t.Until)-left).Abs() < time.Minute && t.Boot == thisBoot() && t.Most-left < time.Hour {
		return t, false
	}
	return newTerm(left), true
}

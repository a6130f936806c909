package uplink

import "time"

const (
	// LostAfter is how long the hub may answer nothing before it is out of reach.
	LostAfter = 6 * time.Second
	// probePause is the time between probes, and before the first.
	probePause = time.Second
)

// Contact tracks whether the site can reach its hub at all. Unlike a [Health], which lasts only while one release is
// wanted, it lasts as long as the coordinator. It stays current because a hub that has not answered is probed until it
// does. The zero value assumes that the hub is reachable.
type Contact struct {
	// missed is since when the hub has left every request unanswered, or zero. probed is when it was last probed.
	missed, probed time.Time
	reach
}

// Expect says that the hub has been asked something, and has not answered.
func (c *Contact) Expect(now time.Time) {
	if c.missed.IsZero() {
		c.missed = now
		c.probed = now
	}
}

// Heard says that the hub has answered some member, whatever it said.
func (c *Contact) Heard() { c.missed, c.searched = time.Time{}, false }

// Lost reports whether the hub has answered nobody for LostAfter, probes included.
func (c *Contact) Lost(now time.Time) bool {
	return !c.missed.IsZero() && now.Sub(c.missed) >= LostAfter
}

// Probe reports whether a probe is due, and if so counts it as sent.
func (c *Contact) Probe(now time.Time) bool {
	if c.missed.IsZero() || now.Sub(c.probed) < probePause {
		return false
	}
	c.probed = now
	return true
}

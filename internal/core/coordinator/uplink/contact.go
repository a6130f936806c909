package uplink

import "time"

const (
	// LostAfter is how long the hub may answer nothing before it is out of reach.
	LostAfter = 6 * time.Second
	// probePause is the time between probes, and before the first.
	probePause = time.Second
)

// Contact is whether the site can reach its hub at all. A [Health] lasts only as long as
// one release is wanted, and this outlives them. It does not go stale, since a hub
// that owes an answer is probed until it gives one. The zero value is in contact.
type Contact struct {
	// missed is since when an answer has been owed, or zero.
	missed, probed time.Time
	reach
}

// Expect says that the hub has been asked something, and has not answered.
func (c *Contact) Expect(now time.Time) {
	if c.missed.IsZero() {
		c.missed, c.probed = now, now
	}
}

// Heard says that the hub has answered some member, whatever it said.
func (c *Contact) Heard() { c.missed = time.Time{} }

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

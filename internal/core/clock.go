package core

import "time"

// pauseThreshold is how late a wake-up may be before the process counts as having been paused.
const pauseThreshold = 100 * time.Millisecond

// clock is the time that all of a node's decisions use. It stops while the process is not running, for instance under
// SIGSTOP or in a suspended virtual machine. A node therefore never mistakes its own pause for the silence of another
// node, and no timeout has to be corrected afterwards.
//
// The rest of the world does go on during a pause. Whatever may have become untrue meanwhile is dealt with by the Woke
// methods of the election and the coordinator.
type clock struct {
	// paused is the total length of all pauses so far.
	paused time.Duration
}

// read converts the host's time to the clock's. Due is when the member asked to be woken, by this clock. If the
// host's time is well past that, the process was paused, and read also returns for how long.
func (c *clock) read(host, due time.Time) (now time.Time, pause time.Duration) {
	now = host.Add(-c.paused)
	late := now.Sub(due)
	if late <= pauseThreshold {
		return now, 0
	}
	c.paused += late
	return due, late
}

// host converts the clock's time to the host's.
func (c *clock) host(t time.Time) time.Time { return t.Add(c.paused) }

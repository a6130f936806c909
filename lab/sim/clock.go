package sim

import "time"

// epoch is the date on which every run begins.
var epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// clock is simulated time and the events that lie ahead in it. Events of the same
// instant happen in the order in which they were planned.
type clock struct {
	now     time.Duration
	planned uint64
	// events is a binary heap. container/heap would box each one, and a run is
	// little else.
	events []event
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

func (e event) before(other event) bool {
	return e.at < other.at || (e.at == other.at && e.order < other.order)
}

func (c *clock) date() time.Time { return epoch.Add(c.now) }

func (c *clock) after(d time.Duration, do func()) { c.at(c.now+d, do) }

func (c *clock) at(t time.Duration, do func()) {
	c.planned++
	e := event{max(t, c.now), c.planned, do}
	i := len(c.events)
	c.events = append(c.events, e)
	for ; i > 0 && e.before(c.events[(i-1)/2]); i = (i - 1) / 2 {
		c.events[i] = c.events[(i-1)/2]
	}
	c.events[i] = e
}

// step runs the next event, and reports whether there was one.
func (c *clock) step() bool {
	if len(c.events) == 0 {
		return false
	}
	next, n := c.events[0], len(c.events)-1
	last, i := c.events[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && c.events[child+1].before(c.events[child]) {
			child++
		}
		if !c.events[child].before(last) {
			break
		}
		c.events[i], i = c.events[child], child
	}
	c.events[i], c.events = last, c.events[:n]
	c.now = next.at
	next.do()
	return true
}

// stop drops all that lies ahead.
func (c *clock) stop() { c.events = nil }

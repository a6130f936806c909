package swarm

import "time"

const (
	// fullShare is the share of a port's best rate at which it counts as full.
	fullShare = 0.9
	// headroomStep is the share of the slots that is opened, or closed again, at each tick.
	headroomStep = 1.0 / 12
	// A slot is opened on trial for sampleTime after firstProbe, and then twice as seldom each time, up to lastProbe.
	firstProbe, lastProbe = 2 * time.Second, 16 * time.Second
)

// headroom finds out how many transfers a port has room for, beside those that go first.
type headroom struct {
	// slots is that number.
	slots float64
	// rate and steady are means of what the port has sent, over about four and fifteen ticks. Acknowledgements come in bursts after a
	// loss, so only steady can raise best.
	rate, steady, best float64
	// probe is when the next trial begins. Without trials, a low best would confirm itself.
	probe time.Time
	pause time.Duration
}

// restart is called when some transfers begin to go first.
func (h *headroom) restart(now time.Time) {
	h.slots, h.probe, h.pause = 0, now.Add(firstProbe), firstProbe
}

// measure takes the rate of the last tick, and how many slots the port has.
func (h *headroom) measure(now time.Time, latest, all float64) {
	h.rate += (latest - h.rate) / 4
	h.steady += (latest - h.steady) / 15
	if h.slots >= all { // Every slot has been opened in vain, so the best rate is out of date.
		h.best += (h.steady - h.best) / 4
	}
	h.best = max(h.best, h.steady)
	switch full := fullShare * h.best; {
	case fullShare*h.rate > h.best: // The port has more room than was known.
	case h.rate >= full:
		h.slots = max(h.slots-headroomStep*all, 0)
	case latest < full:
		h.slots = min(h.slots+headroomStep*all, all)
	}
	if now.Sub(h.probe) > sampleTime {
		h.pause = min(max(2*h.pause, firstProbe), lastProbe)
		h.probe = now.Add(h.pause)
	} else if now.After(h.probe) {
		h.slots = max(h.slots, 1)
	}
}

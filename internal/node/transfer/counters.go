package transfer

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// counters holds the node's statistics since it started. They are only reported, and affect no decision.
type counters struct {
	received status.Bytes
	counts   status.Counts
	gauge    gauge
}

// receive counts verified bytes of an open file.
func (c *counters) receive(sl *slot, bytes status.Bytes) {
	sl.received, c.received = sl.received.Plus(bytes), c.received.Plus(bytes)
}

// save counts the bytes of an open file that coding kept off a link. Every user may read the node's
// totals, so they leave private files out.
func (c *counters) save(sl *slot, bytes int64, private bool) {
	sl.received.Saved += bytes
	if !private {
		c.received.Saved += bytes
	}
}

// gaugeSpan sets the period that a gauge averages over, which is between one and two spans.
const gaugeSpan = 2 * time.Second

// gauge measures how pieces have been arriving lately.
type gauge struct {
	reading
	older, newer reading
}

// reading is the running totals at one moment.
type reading struct {
	at    time.Time
	bytes int64
	// arriving is the total time that pieces from peers took to arrive, and storing is the part of it that was spent
	// writing to the store.
	arriving, storing time.Duration
}

// observe records the total of bytes received so far. While the node is idle it discards earlier readings, so that the
// rate of a new pull is not averaged with the idle time.
func (g *gauge) observe(now time.Time, bytes int64, idle bool) {
	g.at, g.bytes = now, bytes
	if idle {
		g.older, g.newer = g.reading, g.reading
	} else if now.Sub(g.newer.at) >= gaugeSpan {
		g.older, g.newer = g.newer, g.reading
	}
}

func (g *gauge) pace() core.Pace {
	return core.Pace{
		Rate:    int64(float64(g.bytes-g.older.bytes) / max(g.at.Sub(g.older.at), time.Millisecond).Seconds()),
		Storing: float64(g.storing-g.older.storing) / float64(max(g.arriving-g.older.arriving, 1)),
	}
}

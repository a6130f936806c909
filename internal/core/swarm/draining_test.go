package swarm

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// drainingLink is a link whose writer empties the queue after Queued has been read so many times.
type drainingLink struct {
	*wiretest.Link
	reads int
}

func (l *drainingLink) Queued() int64 {
	if l.reads--; l.reads < 0 {
		l.Unsent = 0
	}
	return l.Unsent
}

// A small file takes part of a slot while it is queued, and a whole one afterwards, when a slow neighbour has to yield.
func TestAQueueMayDrainAtAnyMomentOfAFlush(t *testing.T) {
	invitations := map[int]int{}
	for reads := range 40 {
		r := newRig(100, 100, 1)
		healthy := &drainingLink{Link: r.crowd(1)[0], reads: reads}
		slow := r.meet(99, r.run(0, 0))
		r.Receive(slow, &wire.Uplink{Slow: true})
		r.Receive(slow, &wire.Request{ID: 1, Key: r.key, Index: 50})
		n := r.neighbourOn(healthy.Link)
		n.link, n.last.Key, healthy.Unsent = healthy, source.Key{Size: 1000}, 1000
		r.Flush()
		invitations[len(wiretest.Take[wire.Ready](slow))]++
	}
	if len(invitations) != 2 || invitations[0] == 0 || invitations[1] == 0 {
		t.Errorf("the slow neighbour must be invited once, or not at all if the queue drains first; the counts are %v", invitations)
	}
}

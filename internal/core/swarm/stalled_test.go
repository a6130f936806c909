package swarm

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAHolderWhoseDiskHasHungDoesNotSayBusy(t *testing.T) {
	for stalled, busy := range map[time.Duration]bool{time.Second: true, deadAfter: false} {
		r := newRig(8, 8, 1)
		r.ReadStalled = func(source.Key) time.Duration { return stalled }
		var last *wiretest.Link
		for n := range 8 {
			last = r.meet(n, r.run(0, 0))
			r.Receive(last, &wire.Request{Key: r.key, Index: n})
		}
		said, declined := len(wiretest.Take[wire.Busy](last)) > 0, len(wiretest.Take[wire.Decline](last)) > 0
		if said != busy || declined == busy {
			t.Errorf("after a wait of %s for the disk: busy %v, declined %v", stalled, said, declined)
		}
	}
}

func TestBriefPullsAddUpToASuspicion(t *testing.T) {
	r, holder := newRig(4, 0, 1), wiretest.Addr(1)
	for range 4 {
		r.Want(r.key, wire.Want{Release: 1})
		r.pass(deadAfter/3, func() { r.Meet(&wire.Introduce{Key: r.key, Peers: []wire.Addr{holder}, Rescue: true}) })
		r.Want(r.key, wire.Want{})
		r.pass(time.Second, nil)
	}
	if len(r.Banned()) != 1 {
		t.Error("the wait began again with each pull")
	}
}

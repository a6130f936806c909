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

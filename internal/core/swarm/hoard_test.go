package swarm

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestDataForASlowMateDoesNotMakeAHoard(t *testing.T) {
	for _, slowMate := range []bool{false, true} {
		r := newRig(100, 10, 1)
		r.Rack = "own"
		mate := wiretest.NewLink(wiretest.Addr(1), "a", wire.ForPieces)
		r.Receive(mate, &wire.Bitfield{Key: r.key, Wants: true, Rack: r.rackID})
		r.Receive(mate, &wire.Uplink{Slow: slowMate})
		r.Receive(mate, &wire.Request{ID: 1, Key: r.key, Usual: testRate})
		mate.TCP.Backlogged = true
		r.files[r.key].entry.hoard.pieces = *r.run(1, 10)
		r.pass(time.Second, func() { r.down.received += testRate / 10 })
		if hoards := r.Uplink().Hoards; hoards == slowMate {
			t.Errorf("the mate is slow: %v, and the gateway declares a hoard: %v", slowMate, hoards)
		}
	}
}

package uplink_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// saturate returns a second's lease from every slot, on a link that so many
// connections fill.
func saturate(r *uplink.Route, now time.Time, connections int, noise *rand.Rand) {
	const connectionRate = 50e6
	rate, epoch := connectionRate*min(1, float64(connections)/float64(r.Slots())), r.Epoch()
	for range r.Slots() {
		bytes := int64(rate * (0.9 + noise.Float64()/5))
		r.Observe(now, uplink.Sample{Return: wire.Return{Bytes: bytes, Elapsed: time.Second}, Epoch: epoch})
	}
}

func TestSlotsSoonFillTheLinkAndThenStayPut(t *testing.T) {
	const seed = 1
	for _, connections := range []int{1, 5, 9, 17, 31, 60} {
		r, now, noise := uplink.New(), time.Unix(1e9, 0), rand.New(rand.NewPCG(seed, 0))
		for second := range 600 {
			saturate(r, now.Add(time.Duration(second)*time.Second), connections, noise)
			if second >= 3 && (r.Slots() < connections || r.Slots() > 4*max(connections, uplink.MinSlots)) {
				t.Fatalf("seed %d: %d slots after %d s, where %d connections fill the link", seed, r.Slots(), second, connections)
			}
		}
	}
}

func TestSpareSlotsOutlastTheFirstTrial(t *testing.T) {
	r, noise := uplink.New(), rand.New(rand.NewPCG(1, 0))
	r.Spare = uplink.MinSlots
	for range 3 {
		saturate(r, time.Unix(1e9, 0), 1, noise)
	}
	if r.Slots() != 2*uplink.MinSlots {
		t.Errorf("%d slots on a link that one connection fills, want %d", r.Slots(), 2*uplink.MinSlots)
	}
}

package uplink_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

var start = time.Unix(1e9, 0)

func TestSlotsGrowOnlyWhileThatRaisesTheTotal(t *testing.T) {
	const perConnection = 10 << 20
	for _, needed := range []int{1, 8, 11, 23, 30, 1000} {
		r, now, most := uplink.New(), start, 0
		for range 12 {
			slots, epoch := r.Slots(), r.Epoch()
			bytes := int64(perConnection * min(slots, needed) / slots)
			for range 2 * slots {
				r.Observe(now, uplink.Sample{Return: wire.Return{Bytes: bytes, Elapsed: time.Second}, Epoch: epoch})
			}
			now, most = now.Add(time.Second), max(most, r.Slots())
		}
		enough := min(max(needed, uplink.MinSlots), uplink.MaxSlots)
		if got := r.Slots(); got < enough || most > enough*9/4 {
			t.Errorf("a link that %d connections fill has %d slots, after %d at most", needed, got, most)
		}
	}
}

func TestAnEpochWithTooLittleWorkTeachesNothing(t *testing.T) {
	r := uplink.New()
	epoch := r.Epoch()
	r.Underfilled()
	for range 100 {
		r.Observe(start, uplink.Sample{Return: wire.Return{Bytes: 1 << 20, Elapsed: time.Second}, Epoch: epoch})
	}
	if r.Slots() != uplink.MinSlots {
		t.Errorf("%d slots", r.Slots())
	}
}

func TestHealthFollowsFailuresAndDeliveries(t *testing.T) {
	var h uplink.Health
	part := wire.Lease{Key: wiretest.Key(1, 8), Count: 1}
	for range uplink.FailingAfter {
		if !h.Allows(start, 5) {
			t.Fatal("a failure or two held leases back")
		}
		h.Record(start, start, part, wire.Return{Problem: errcode.New(errcode.Unranged, "no")})
	}
	soon, later := start.Add(time.Second), start.Add(2*uplink.DownAfter)
	if h.Allows(start, 0) || !h.Allows(soon, 0) || h.Allows(soon, 1) {
		t.Error("a failing source must get a pause, and then one lease at a time")
	}
	if h.Down(soon) || !h.Down(later) {
		t.Error("it must count as down only once it has failed for a while")
	}
	h.Record(later, later, wire.Lease{Key: part.Key, Count: 8}, wire.Return{Bytes: 1})
	if h.Down(later) || h.Obstacle(later) != nil || !h.IgnoresRange(later) {
		t.Error("a whole file shows that it works, but not that it honours Range")
	}
	if h.Record(later, later, part, wire.Return{Bytes: 1}); h.IgnoresRange(later) {
		t.Error("a range shows that it does")
	}
}

func TestABucketKeepsItsRateThoughLeasesOverdrawIt(t *testing.T) {
	const rate, lease, seconds = 1000, 700, 100
	b, taken := uplink.Bucket{Rate: rate}, 0
	for i := range 10 * seconds {
		for b.Refill(start.Add(time.Duration(i) * 100 * time.Millisecond)); !b.Empty(); taken += lease {
			b.Take(lease)
		}
	}
	if taken < rate*seconds-lease || taken > rate*seconds+2*lease {
		t.Errorf("%d bytes in %d s", taken, seconds)
	}
}

func TestAFirstTrialThatFailsIsSoonRepeated(t *testing.T) {
	r, now := uplink.New(), start
	for second := range 8 {
		slots, epoch, bytes := r.Slots(), r.Epoch(), int64(10<<20)
		if second < 2 { // For now, more slots bring no more.
			bytes = bytes * uplink.MinSlots / int64(slots)
		}
		for range 2 * slots {
			r.Observe(now, uplink.Sample{Return: wire.Return{Bytes: bytes, Elapsed: time.Second}, Epoch: epoch})
		}
		now = now.Add(time.Second)
	}
	if r.Slots() < 2*uplink.MinSlots {
		t.Errorf("%d slots", r.Slots())
	}
}

// share runs a release of one-piece leases over a link that they share equally, and returns when each ended.
func share(r *uplink.Route, pieces int, piecesPerSecond float64) (ends []time.Duration) {
	const step = 10 * time.Millisecond
	type flow struct {
		began time.Duration
		epoch uplink.Epoch
		done  float64
	}
	lease := wire.Lease{Key: wiretest.Key(1, pieces), Count: 1}
	var flows []flow
	for at := time.Duration(0); pieces+len(flows) > 0; at += step {
		now := start.Add(at)
		for i := range flows {
			flows[i].done += piecesPerSecond * step.Seconds() / float64(len(flows))
		}
		for ; len(flows) > 0 && flows[0].done >= 1; flows = flows[1:] {
			r.Observe(now, uplink.Sample{Return: wire.Return{Bytes: lease.Bytes(), Elapsed: at - flows[0].began}, Epoch: flows[0].epoch})
			ends = append(ends, at)
		}
		if r.SlotsFor(pieces) < r.Slots() {
			r.Underfilled()
		}
		for ; pieces > 0 && len(flows) < r.SlotsFor(pieces); pieces-- {
			if !r.Spaced(now) {
				r.Holding(float64(len(flows)))
				break
			}
			r.Granted(now, lease.Bytes())
			flows = append(flows, flow{began: at, epoch: r.Epoch()})
		}
	}
	return ends
}

// The link carries six pieces a second. Whatever ends beyond that, the site has to spread at once.
func TestSlowLeasesEndInNoLargerConvoyThanTheFirst(t *testing.T) {
	r := uplink.New()
	ends := share(r, 192, 6)
	for first := range ends {
		for last := first; last < len(ends) && ends[last]-ends[first] < time.Second; last++ {
			if count, took := last-first+1, ends[last]-ends[first]; float64(count) > 6*took.Seconds()+uplink.MinSlots+2 {
				t.Fatalf("%d leases ended within %s, at %s", count, took, ends[last])
			}
		}
	}
	if r.Slots() > 3*uplink.MinSlots {
		t.Errorf("spacing passed for a gain: %d slots", r.Slots())
	}
}

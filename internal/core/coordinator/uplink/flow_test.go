package uplink_test

import (
	"math"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
)

func TestAFlowFollowsItsLink(t *testing.T) {
	var f uplink.Flow
	if f.Rate() != 0 {
		t.Errorf("an unused link has a rate of %f", f.Rate())
	}
	for _, rate := range []float64{1e6, 1e5, 1e7} {
		for range 500 { // A quick lease and a slow one, which shared the link.
			f.Observe(1e5, time.Duration(0.4e5/rate*float64(time.Second)))
			f.Observe(1e5, time.Duration(1.6e5/rate*float64(time.Second)))
		}
		if math.Abs(f.Rate()/rate-1) > 0.1 {
			t.Errorf("a link of %.0f bytes a second seems to have %.0f", rate, f.Rate())
		}
	}
}

func TestOnlyALinkAtWorkMakesUpForADelay(t *testing.T) {
	const rate, piece = 1000, 100
	for working, want := range map[bool]int{false: 2, true: 10} {
		now, b := time.Unix(1e9, 0), uplink.Bucket{Rate: rate, Working: working}
		for range 50 {
			now = now.Add(100 * time.Millisecond)
			b.Refill(now)
		}
		if got := b.Pieces(piece); got != want {
			t.Errorf("if the link has leases (%v), it may take %d pieces at once, not %d", working, got, want)
		}
	}
}

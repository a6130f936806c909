package uplink_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
)

func TestANewLimitIsNotChargedForWhatCameBefore(t *testing.T) {
	for name, before := range map[string]int64{"no limit": 0, "a higher limit": 1 << 40} {
		now, b := time.Unix(1e9, 0), uplink.Bucket{Rate: before}
		b.Refill(now)
		b.Take(1 << 40)
		b.SetRate(1 << 20)
		for range 10 {
			now = now.Add(100 * time.Millisecond)
			b.Refill(now)
		}
		if b.Empty() {
			t.Errorf("after %s, leases still wait a second later", name)
		}
	}
}

func TestAnUnchangedLimitKeepsItsDebt(t *testing.T) {
	b := uplink.Bucket{Rate: 1 << 20}
	b.Take(1 << 30)
	b.SetRate(1 << 20)
	b.Refill(time.Unix(1e9, 0))
	if !b.Empty() {
		t.Error("a reload has forgiven the debt")
	}
}

package floor

import (
	"slices"
	"testing"
	"time"
)

func TestPooledFloors(t *testing.T) {
	const gb, origin = 1_000_000_000, 250_000_000
	five := slices.Repeat([]int64{origin}, 5)
	for name, c := range map[string]struct {
		pull   Pull
		pooled time.Duration
	}{
		"cold": {
			Pull{SiteLacks: 140 * gb, Origin: origin, FleetLacks: 140 * gb, Origins: five[:1]},
			560 * time.Second,
		},
		"five sites pool": {
			Pull{SiteLacks: 140 * gb, Origin: origin, Between: five[:4], FleetLacks: 140 * gb, Origins: five},
			112 * time.Second,
		},
		"slow links between sites": {
			Pull{SiteLacks: 140 * gb, Origin: origin, Between: []int64{origin / 2, origin / 2}, FleetLacks: 140 * gb, Origins: five},
			280 * time.Second,
		},
	} {
		if pooled := c.pull.Pooled(); pooled != c.pooled {
			t.Errorf("%s: the floor is %v, want %v", name, pooled, c.pooled)
		}
	}
}

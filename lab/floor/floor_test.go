package floor

import (
	"slices"
	"testing"
	"time"
)

func TestFloors(t *testing.T) {
	const gb, origin = 1_000_000_000, 250_000_000
	five := slices.Repeat([]int64{origin}, 5)
	for name, c := range map[string]struct {
		pull         Pull
		site, pooled time.Duration
	}{
		"cold": {
			Pull{MachineLacks: 140 * gb, SiteLacks: 140 * gb, Origin: origin, FleetLacks: 140 * gb, Origins: five[:1]},
			560 * time.Second, 560 * time.Second,
		},
		"five sites pool": {
			Pull{SiteLacks: 140 * gb, Origin: origin, Between: five[:4], FleetLacks: 140 * gb, Origins: five},
			560 * time.Second, 112 * time.Second,
		},
		"slow links between sites": {
			Pull{SiteLacks: 140 * gb, Origin: origin, Between: []int64{origin / 2, origin / 2}, FleetLacks: 140 * gb, Origins: five},
			560 * time.Second, 280 * time.Second,
		},
		"late joiner behind its own link": {
			Pull{MachineLacks: 10 * gb, Link: gb, Disk: 2 * gb, SiteLacks: gb, Origin: origin},
			10 * time.Second, 10 * time.Second,
		},
		"uncapped link, so the disk": {
			Pull{MachineLacks: 10 * gb, Disk: 2 * gb, Origin: origin},
			5 * time.Second, 5 * time.Second,
		},
	} {
		if site, pooled := c.pull.Site(), c.pull.Pooled(); site != c.site || pooled != c.pooled {
			t.Errorf("%s: floors are %v and %v, want %v and %v", name, site, pooled, c.site, c.pooled)
		}
	}
}

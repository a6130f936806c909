package uplink_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
)

func TestImportsPauseOnlyWhereTheOriginMakesUpForThem(t *testing.T) {
	const first = 10 // what the origin brings before imports begin, in MiB a second like the rest
	for name, c := range map[string]struct {
		origin, imported, alone int64
		leastPaused, mostPaused int // seconds of 50
	}{
		"separate links":                {origin: 10, imported: 20, alone: 10},
		"a thin link from another site": {origin: 10, imported: 1, alone: 10},
		"one link":                      {origin: 6, imported: 4, alone: 10, leastPaused: 44, mostPaused: 50},
		"one link, and coded pieces":    {origin: 4, imported: 9, alone: 10, mostPaused: 2},
		"a hub that has slowed down":    {origin: 4, imported: 5, alone: 4, leastPaused: 1, mostPaused: 2},
	} {
		var s uplink.Sharing
		var count uplink.Intake
		now := time.Unix(1e9, 0)
		paused := 0
		for second := range 50 {
			s.Observe(now, count, 256<<10)
			switch {
			case second < 2:
				count.Origin += first << 20
			case s.Paused(now):
				count.Origin += c.alone << 20
				paused++
			default:
				count.Origin += c.origin << 20
				count.Imported += c.imported << 20
			}
			now = now.Add(time.Second)
		}
		if paused < c.leastPaused || paused > c.mostPaused {
			t.Errorf("with %s, imports paused for %d s; want %d to %d", name, paused, c.leastPaused, c.mostPaused)
		}
	}
}

func TestABatchOfReportsIsNotTakenForAFasterOrigin(t *testing.T) {
	var s uplink.Sharing
	var count uplink.Intake
	now := time.Unix(1e9, 0)
	for second, in := range []uplink.Intake{{Origin: 8}, {Origin: 22, Imported: 8}, {Origin: 15, Imported: 20}, {}} {
		if s.Observe(now, count, 256<<10); s.Paused(now) {
			t.Fatalf("imports paused after %d s", second)
		}
		count.Origin += in.Origin << 20
		count.Imported += in.Imported << 20
		now = now.Add(time.Second)
	}
}

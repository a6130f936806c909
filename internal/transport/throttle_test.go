package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// silences records the longest time between writes.
type silences struct {
	last    time.Time
	longest time.Duration
}

func (s *silences) Write(p []byte) (int, error) {
	s.longest, s.last = max(s.longest, time.Since(s.last)), time.Now()
	return len(p), nil
}

// A neighbour takes a second of silence for a stall.
func TestThrottleKeepsItsRateAndLeavesNoLinkSilent(t *testing.T) {
	const links = 128
	for _, rate := range []int64{256 << 10, 10 << 20, 1 << 30} {
		synctest.Test(t, func(t *testing.T) {
			throttle, began, frame := newThrottle(rate, new(atomic.Int64)), time.Now(), make([]byte, wire.MaxData)
			var writers sync.WaitGroup
			for range links {
				writers.Go(func() {
					link := &silences{last: began}
					if err := throttle.write(t.Context(), link, frame); err != nil || link.longest > 600*time.Millisecond {
						t.Errorf("at %d bytes a second: silent for %s, error %v", rate, link.longest, err)
					}
				})
			}
			writers.Wait()
			want := time.Duration(links * wire.MaxData * int64(time.Second) / rate)
			if took := time.Since(began); took > want || took < want-time.Second*burstSlices/slicesPerSecond-time.Millisecond {
				t.Errorf("at %d bytes a second: took %s, want %s", rate, took, want)
			}
		})
	}
}

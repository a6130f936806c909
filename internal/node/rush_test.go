package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestADeliveryGathersOnlyWhileOthersKeepComing(t *testing.T) {
	for others, want := range map[int]time.Duration{0: gatherPause, 2: 3 * gatherPause, 2 * maxPauses: maxPauses * gatherPause} {
		synctest.Test(t, func(t *testing.T) {
			var c crowd
			for i := range others {
				defer time.AfterFunc(time.Duration(i)*gatherPause+gatherPause/2, func() { c.arrivals.Add(1) }).Stop()
			}
			began := time.Now()
			if err := c.await(t.Context()); err != nil || time.Since(began) != want {
				t.Errorf("with %d others, it waited %v (%v), want %v", others, time.Since(began), err, want)
			}
		})
	}
}

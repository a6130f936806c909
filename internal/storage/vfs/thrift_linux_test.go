package vfs

import (
	"testing"
	"time"
)

func TestHugePagesAreMadeOnlyWhileTheyPay(t *testing.T) {
	var account thrift
	for _, phase := range []struct {
		cost        time.Duration
		least, most int
	}{
		{runSaving / 6, 1000, 1000},
		{3 * runSaving, 1, 50},
		{runSaving / 6, 900, 1000},
		{time.Second, 1, 10},
	} {
		made := 0
		for range 1000 {
			if account.allows() {
				account.paid(phase.cost)
				made++
			}
		}
		if made < phase.least || made > phase.most {
			t.Errorf("at %v each, %d of 1,000 runs were made, want %d to %d", phase.cost, made, phase.least, phase.most)
		}
	}
}

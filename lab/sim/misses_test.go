package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// misses runs a scenario that keeps its time limit only in some schedules. Any change to the size of a message draws
// them all afresh, so no single seed can be relied on. Every run must end right, and no more than allowed may be late.
// It returns what the late ones took.
func misses(t *testing.T, seeds, allowed int, limit time.Duration, scenario func(seed int) sim.Scenario) error {
	t.Helper()
	var late []error
	for seed, r := range sim.RunAll(seeds, scenario) {
		if r.Err != nil || len(r.Waits) == 0 {
			t.Errorf("seed %d: %d pulls ended; error: %v", seed, len(r.Waits), r.Err)
		} else if worst := slices.Max(r.Waits); worst > limit {
			late = append(late, fmt.Errorf("seed %d: the worst wait is %v, and the limit %v", seed, worst, limit))
		}
	}
	if len(late) > allowed {
		t.Errorf("%d of %d runs are late, and %d may be:\n%v", len(late), seeds, allowed, errors.Join(late...))
	}
	return errors.Join(late...)
}

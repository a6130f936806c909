package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// spread is how the worst waits of a scenario may fall over its schedules.
type spread struct {
	seeds, late int
	// No more than late runs may pass limit. Half must end within median, and all within most.
	limit, median, most time.Duration
	// outlier, if set, is how long one run may take in place of most.
	outlier time.Duration
}

// misses runs a scenario that keeps its time limit only in some schedules. Any change to the size of a message draws
// them all afresh, so no single seed can be relied on. Every run must end right, and the waits must keep to a spread.
// It returns what the late runs took.
func misses(t *testing.T, allowed spread, scenario func(seed int) sim.Scenario) error {
	t.Helper()
	var late []error
	var waits []time.Duration
	for seed, r := range sim.RunAll(allowed.seeds, scenario) {
		if r.Err != nil || len(r.Waits) == 0 {
			t.Fatalf("seed %d: %d pulls ended; error: %v", seed, len(r.Waits), r.Err)
		}
		if waits = append(waits, slices.Max(r.Waits)); waits[seed] > allowed.limit {
			late = append(late, fmt.Errorf("seed %d: the worst wait is %v, and the limit %v", seed, waits[seed], allowed.limit))
		}
	}
	slices.Sort(waits)
	tooLong := waits[len(waits)-2] > allowed.most || waits[len(waits)-1] > max(allowed.most, allowed.outlier)
	if len(late) > allowed.late || waits[(len(waits)-1)/2] > allowed.median || tooLong {
		t.Errorf("the worst waits are %v, want %+v", waits, allowed)
	}
	return errors.Join(late...)
}

// inAnySeed returns the first bug that some of a fixed range of seeds shows. Any change to a message draws every schedule
// afresh, so one seed would show a known issue only by luck.
func inAnySeed(run func(seed uint64) (bug error)) error {
	const seeds = 16
	for seed := range uint64(seeds) {
		if bug := run(seed); bug != nil {
			return fmt.Errorf("seed %d: %w", seed, bug)
		}
	}
	return nil
}

package sim_test

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/lab/sim"
)

// Map order differs from run to run, so any dependence on it shows here.
func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(24) {
		var first, second strings.Builder
		a, b := sim.Run(sim.Draw(seed), &first), sim.Run(sim.Draw(seed), &second)
		if first.String() != second.String() || a.Events != b.Events {
			t.Errorf("seed %d ran differently the second time: %d events, then %d", seed, a.Events, b.Events)
		}
	}
}

package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

func TestAHolderThatIsPausedForLongCostsNoCopy(t *testing.T) {
	tell(t, map[string]story{
		"of a file in use": {
			nodes: 3, faults: []sim.Fault{fault(sim.Pause, 5, 60, 2)}, pulls: map[int]float64{2: 2, 1: 6},
		},
		"of a stored file": {
			nodes: 3, faults: []sim.Fault{fault(sim.Pause, 30, 100, 2)}, pulls: map[int]float64{2: 2, 1: 60},
		},
	})
}

func TestAPausedHolderCausesNoTail(t *testing.T) {
	const deadAfter, margin = 15 * time.Second, 10 * time.Second
	for name, st := range map[string]story{
		"a file with no slack": {
			nodes: 3, size: tiny, faults: []sim.Fault{fault(sim.Pause, 5, forGood, 2)}, pulls: map[int]float64{2: 2, 1: 6},
		},
		"a file that it is not known to hold": {
			nodes: 3, faults: []sim.Fault{fault(sim.Pause, 1.5, forGood, 2)}, pulls: map[int]float64{1: 6},
		},
	} {
		if r := sim.Run(st.scenario(0), nil); r.Err != nil || slices.Max(r.Waits) > deadAfter+margin {
			t.Errorf("%s: the others waited %v: %v", name, r.Waits, r.Err)
		}
	}
}

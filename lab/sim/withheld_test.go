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
		"that was the coordinator": {
			nodes: 3, faults: []sim.Fault{fault(sim.Pause, 5, 60, 0)}, pulls: map[int]float64{0: 2, 1: 6},
		},
		"that was the coordinator, of a stored file": {
			nodes: 3, faults: []sim.Fault{fault(sim.Pause, 30, 100, 0)}, pulls: map[int]float64{0: 2, 1: 60},
		},
		"while the coordinator restarts": {
			nodes: 5, faults: []sim.Fault{fault(sim.Pause, 5, 80, 4), fault(sim.Kill, 25, 26, 0)},
			pulls: map[int]float64{4: 2, 2: 6},
		},
		"while the coordinator dies": {
			nodes: 5, faults: []sim.Fault{fault(sim.Pause, 5, 80, 4), fault(sim.Kill, 25, forGood, 0)},
			pulls: map[int]float64{4: 2, 2: 6},
		},
		"through two changes of coordinator": {
			nodes:  7,
			faults: []sim.Fault{fault(sim.Pause, 5, 100, 0), fault(sim.Kill, 12, forGood, 1), fault(sim.Leave, 45, forGood, 2)},
			pulls:  map[int]float64{0: 2, 6: 6},
		},
		"that was the coordinator, with half of the file": {
			nodes: 3, size: 64 * sim.MiB, faults: []sim.Fault{fault(sim.Pause, 6, 60, 0)}, pulls: map[int]float64{0: 2, 1: 7},
		},
		"with the only other holder, which was the coordinator": {
			nodes: 5, faults: []sim.Fault{fault(sim.Pause, 30, 100, 0, 4)}, pulls: map[int]float64{0: 2, 4: 2, 1: 35},
		},
		"after a crash, of a stored file that it has not hashed since": {
			nodes: 3, faults: []sim.Fault{fault(sim.Kill, 20, 21, 2), fault(sim.Pause, 30, 100, 2)},
			pulls: map[int]float64{2: 2, 1: 35},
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
		"a file that died with another member": {
			nodes: 5, faults: []sim.Fault{fault(sim.Pause, 5, forGood, 0), fault(sim.Wipe, 5, forGood, 4)},
			pulls: map[int]float64{4: 2, 1: 6},
		},
		"a file that another member lost as it restarted": {
			nodes: 5, faults: []sim.Fault{fault(sim.Pause, 5, forGood, 0), fault(sim.Wipe, 5, 6, 4)},
			pulls: map[int]float64{4: 2, 1: 8},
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

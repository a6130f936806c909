package sim_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

func TestAHolderThatRestartsGracefullyCostsNoCopy(t *testing.T) {
	for holder := range 3 { // The first is the coordinator.
		s := sim.Cold(1, 3, 16*sim.MiB, 16*sim.MiB)
		s.Ordered = true
		s.Pulls = []sim.Pull{{Node: holder}, {Node: (holder + 1) % 3, At: 11 * time.Second}}
		s.Faults = []sim.Fault{{Kind: sim.Leave, Victims: []int{holder}, Delay: 10 * time.Second, For: 5 * time.Second}}
		if r := sim.Run(s, nil); r.Err != nil || r.WorstRatio > 1.3 {
			t.Errorf("with holder %d the site took %.2f copies: %v", holder, r.WorstRatio, r.Err)
		}
	}
}

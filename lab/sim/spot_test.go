package sim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// Three lasting seeds are idle. Twelve spot machines ask together, and ten of them vanish.
func TestSpotMachinesThatVanishHoldUpNoSmallFile(t *testing.T) {
	const seeds, spot = 3, 12
	releases := [][]int64{{4 * sim.MiB, 4 * sim.MiB, 8 * sim.MiB}, slices.Repeat([]int64{600 << 10}, 30)}
	results := sim.RunAll(8, func(i int) sim.Scenario {
		draw := rand.New(rand.NewPCG(uint64(i), 1))
		marked := draw.Perm(spot)
		for j := range marked {
			marked[j] += seeds
		}
		loss := sim.Fault{Kind: sim.PowerOff, Victims: marked[2:], Progress: 0.05 + 0.9*draw.Float64(), For: 100 * time.Second}
		s := sim.Cold(uint64(i), seeds+spot, 0, 8*sim.MiB, loss)
		s.Releases, s.Ordered, s.Sites[0].Spot, s.Pulls = [][]int64{releases[i%2]}, true, marked, s.Pulls[seeds:]
		return s
	})
	var bug error
	for seed, r := range results {
		if r.Err != nil {
			t.Errorf("seed %d: %v", seed, r.Err)
		} else if wait := slices.Max(r.Waits); wait > 15*time.Second || r.WorstRatio > 1.3 {
			bug = fmt.Errorf("seed %d: a survivor waited %s, and a file cost %.2f copies", seed, wait, r.WorstRatio)
		}
	}
	knownissue.Expect(t, bug)
}

func TestASpotMachineThatVanishesWithTheOnlyCopyHoldsUpNoPull(t *testing.T) {
	knownissue.Expect(t, inAnySeed(func(seed uint64) error {
		s := story{nodes: 5, faults: []sim.Fault{fault(sim.PowerOff, 30, forGood, 4)}, pulls: map[int]float64{4: 2, 3: 31}}.scenario(seed)
		s.Sites[0].Spot, s.DeadAfter = []int{3, 4}, time.Minute
		r := sim.Run(s, nil)
		if r.Err != nil {
			t.Fatal(r.Err)
		}
		var bug error
		if r.Longest > 15*time.Second {
			bug = fmt.Errorf("the pull took %s", r.Longest)
		}
		return bug
	}))
}

package sim_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/sim"
)

func TestPooledSitesEndCloseToTheirFloor(t *testing.T) {
	t.Parallel()
	scenario := func(seed int) sim.Scenario { return sim.Pooled(uint64(seed), 5, 1, sim.MiB) }
	for seed, r := range sim.RunAll(2, scenario) {
		copies := float64(r.OriginBytes) / float64(scenario(seed).Releases[0][0])
		if r.Err != nil || r.Longest > sim.PooledFloor*5/4 || copies > 1.25 {
			t.Errorf("seed %d: the worst wait is %s, for %.2f copies; error: %v", seed, r.Longest, copies, r.Err)
		}
	}
}

package sim_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/sim"
)

func TestASiteThatOthersFeedEndsCloseToItsFloor(t *testing.T) {
	t.Parallel()
	sites := sim.FedSites()[:3]
	for i, r := range sim.RunAll(len(sites), func(i int) sim.Scenario { return sites[i].Scenario(1) }) {
		if floor := sites[i].Floor(); r.Err != nil || r.Longest == 0 || r.Longest > floor*6/5 {
			t.Errorf("%s: the worst wait is %s, on a floor of %s; error: %v", sites[i].Name, r.Longest, floor, r.Err)
		}
	}
}

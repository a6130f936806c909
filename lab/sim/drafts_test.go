package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// Node 3 is a replica, and has no file. Leases wait for it to confirm them, and the coordinator stops before it has sent them.
func TestLeasesThatWereNeverSentHoldUpNoPull(t *testing.T) {
	var bug error
	for seed, r := range sim.RunAll(4, func(i int) sim.Scenario {
		s := story{
			nodes: 6, faults: []sim.Fault{fault(sim.PowerOff, 4, forGood, 3), fault(sim.Leave, 4.3, 6, 0)}, pulls: map[int]float64{4: 2, 5: 2},
		}.scenario(uint64(i))
		s.Releases, s.DeadAfter = [][]int64{slices.Repeat([]int64{600 << 10}, 60)}, time.Minute
		return s
	}) {
		if r.Err != nil {
			t.Errorf("seed %d: %v", seed, r.Err)
		} else if r.Longest > 30*time.Second {
			bug = fmt.Errorf("seed %d: a pull took %s", seed, r.Longest)
		}
	}
	wantNone(t, bug)
}

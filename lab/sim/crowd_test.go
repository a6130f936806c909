package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// Handshakes are as much dearer as the site is smaller, so a successor that had to greet every member would take as long as at 20,000.
func TestATakeoverCostsACrowdNoHandshakeForEachMember(t *testing.T) {
	t.Parallel()
	const nodes, askers = 1000, 20
	costs := sim.RealProcessors()
	costs.Handshake *= 20
	crowds := slices.DeleteFunc(sim.Crowds(nodes, costs), func(c sim.Crowd) bool { return c.Name != "settled" && c.Name != "coordinator-silent" })
	results := sim.RunAll(len(crowds), func(i int) sim.Scenario {
		s := crowds[i].Scenario
		s.BootSpread, s.Pulls = 20*time.Second, s.Pulls[:askers]
		for i := range s.Pulls {
			s.Pulls[i].At = 25 * time.Second
		}
		return s
	})
	settled, struck := results[0], results[1]
	if settled.Err != nil || struck.Err != nil {
		t.Fatal(settled.Err, struck.Err)
	}
	if settled.Sessions > nodes*11/10 || struck.Handshakes-settled.Handshakes > nodes || struck.OriginIdle > 2*time.Second {
		t.Errorf("in health: %+v; with the takeover: %+v", settled.Turmoil, struck.Turmoil)
	}
}

// In the first three, a side has none of the first in line. In the last, the few that its members know all have slow uplinks.
func TestAnySideOfASiteWithAbridgedRostersGathersAndGoesOn(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{211, 341, 456, 2752} {
		s := sim.DrawLoss(seed)
		s.Head = 4
		if r := sim.Run(s, nil); r.Err != nil {
			t.Errorf("seed %d: %v", seed, r.Err)
		}
	}
}

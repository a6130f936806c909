package sim_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// The others have only just joined the seeds, so the roster from before is the seeds alone.
func TestAYoungSiteSurvivesTheLossOfItsOtherSeeds(t *testing.T) {
	s := story{nodes: 7, seeds: 3, pulls: map[int]float64{6: 3}, faults: []sim.Fault{fault(sim.Kill, 1.2, forGood, 1, 2)}}.scenario(0)
	s.Operator = true
	wantWithin(t, s, 15*time.Second)
}

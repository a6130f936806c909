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

// Until its first term is acknowledged, the seed wins a tie only because the other has yet to be confirmed.
func TestASeedOutlivesThePauseOfItsOnlyNewcomer(t *testing.T) {
	for at := 0.1; at < 1.5; at += 0.1 {
		faults := []sim.Fault{fault(sim.Pause, at, 30, 1)}
		wantWithin(t, story{nodes: 2, pulls: map[int]float64{0: 3}, faults: faults}.scenario(0), 20*time.Second)
	}
}

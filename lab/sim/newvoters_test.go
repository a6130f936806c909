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

// The second seed coordinates, because the first starts a moment later.
func TestANewSiteSurvivesTheLossOfOneOfTwoSeeds(t *testing.T) {
	for lost := range 2 {
		for at := 0.5; at < 1.5; at += 0.1 {
			faults := []sim.Fault{fault(sim.Kill, 0, 0.05, 0), fault(sim.Kill, 0, 0.3, 2, 3), fault(sim.Kill, at, forGood, lost)}
			s := story{nodes: 4, seeds: 2, pulls: map[int]float64{3: 3}, faults: faults}.scenario(0)
			s.SplitWait = time.Hour
			if r := sim.Run(s, nil); r.Err != nil || r.Longest > 15*time.Second {
				t.Errorf("without seed %d from %.1f s on, the pull took %s; error: %v", lost, at, r.Longest, r.Err)
			}
		}
	}
}

// The cut comes before any machine has acknowledged the first coordinator's term, so each side takes the other's newcomers for lost.
func TestASiteThatIsCutAsItIsFoundedReplacesNobody(t *testing.T) {
	wantNone(t, sim.Run(sim.DrawAmnesia(25), nil).Err)
}

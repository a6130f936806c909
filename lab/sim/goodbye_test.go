package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
	"github.com/kettle-swarm/kettle/tests/knownissue"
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

// The one that stays is slow to take over, as on a busy host.
func TestALargeSiteShrinksToAMachineThatIsSlow(t *testing.T) {
	for _, pause := range []float64{2, 5.5} {
		wantNone(t, shrinkToOne(t, 0, pause))
	}
}

func TestASiteShrinksToAMachineThatIsPausedWhileTheRestStop(t *testing.T) {
	for _, pause := range []float64{7.5, 11} {
		knownissue.Expect(t, inAnySeed(func(seed uint64) error { return shrinkToOne(t, seed, pause) }))
	}
}

// shrinkToOne stops 59 machines at once, and pauses the last for so many seconds.
func shrinkToOne(t *testing.T, seed uint64, pause float64) (bug error) {
	t.Helper()
	st := story{nodes: 60, size: tiny, faults: []sim.Fault{fault(sim.Pause, 10, 10+pause, 59)}, pulls: map[int]float64{59: 20}}
	leave := fault(sim.Leave, 10, forGood)
	for node := range st.nodes - 1 {
		leave.Victims = append(leave.Victims, node)
	}
	st.faults = append(st.faults, leave)
	s := st.scenario(seed)
	s.SplitWait = time.Hour
	r := sim.Run(s, nil)
	if r.Err != nil {
		t.Fatal(r.Err)
	}
	if r.Longest > 30*time.Second {
		bug = fmt.Errorf("after a pause of %.1f s, the pull took %s", pause, r.Longest)
	}
	return bug
}

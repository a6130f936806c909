package sim_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

const lossAt = 15 * time.Second

// lossWithAPause has 12 of 20 machines fall silent in mid-release, and be replaced. The last of them is only paused.
func lossWithAPause(pause time.Duration) sim.Scenario {
	const nodes, lost = 20, 12
	s := sim.Cold(1, nodes+lost, 8*sim.MiB, 256<<10,
		sim.Fault{Kind: sim.Destroy, Victims: []int{8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18}, Delay: lossAt, For: sim.Forever},
		sim.Fault{Kind: sim.Pause, Victims: []int{19}, Delay: lossAt, For: pause})
	s.Deadline, s.Sites[0].Spares = 5*time.Minute, lost
	for i := range s.Pulls {
		if i < nodes-lost || i >= nodes { // So the lost hold more than the slack can replace.
			s.Pulls[i].At = lossAt + time.Second
		}
	}
	return s
}

func TestAMachineThatHangsBeforeItVanishesIsGivenUpWithTheRest(t *testing.T) {
	t.Parallel()
	const keepalives, probing = 10 * time.Second, 5 * time.Second
	for _, hang := range []time.Duration{3 * time.Second, 8 * time.Second} {
		s := lossWithAPause(sim.Forever)
		s.Faults = append(s.Faults, sim.Fault{Kind: sim.Destroy, Victims: []int{19}, Delay: lossAt + hang, For: sim.Forever})
		r := sim.Run(s, nil)
		t.Logf("after a hang of %s, the origin was idle for %s", hang, r.OriginIdle)
		if limit := hang + keepalives + s.RestartGrace + probing; r.Err != nil || r.OriginIdle > limit {
			t.Errorf("want at most %s; error: %v", limit, r.Err)
		}
	}
}

func TestAHolderThatIsPausedThroughAMassLossCostsNoCopy(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]sim.Fault{
		"in reach":          nil,
		"cut off meanwhile": {{Kind: sim.Split, Victims: []int{19}, Delay: lossAt + 25*time.Second, For: 45 * time.Second}},
	} {
		s := lossWithAPause(100 * time.Second)
		s.Faults = append(s.Faults, faults...)
		if r := sim.Run(s, nil); r.Err != nil || r.WorstRatio > 1.3 {
			t.Errorf("%s: %.2f copies; error: %v", name, r.WorstRatio, r.Err)
		}
	}
}

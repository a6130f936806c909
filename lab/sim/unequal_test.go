package sim_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// Nothing fails in these scenarios. Without flow control, each takes over four times its floor.
// The clock is simulated, so their limits do not depend on the machine.

func checkWait(t *testing.T, s sim.Scenario, floors float64) {
	t.Helper()
	s.MaxWait = time.Duration(floors * float64(s.Floor()))
	if r := sim.Run(s, nil); r.Err != nil {
		t.Error(r.Err)
	}
}

func TestACrowdAsksOneHolderOverThinLinks(t *testing.T) {
	t.Parallel()
	const nodes = 150
	s := sim.Cold(1, nodes, 36*sim.MiB, 12*sim.MiB)
	s.Sites[0].Link = 1200 << 10
	s.Sites[0].Holders = 1
	s.Pulls = s.Pulls[:nodes-1]
	checkWait(t, s, 1.4)
}

func TestWeakUploadersAskFirst(t *testing.T) {
	t.Parallel()
	s := sim.Cold(1, 48, 0, 3*sim.MiB)
	s.Releases[0] = []int64{900, 39 * sim.MiB, 24 * sim.MiB, 9 * sim.MiB}
	s.Sites[0].Link = 25 * sim.MiB
	s.Sites[0].Weak = 7
	s.Sites[0].WeakUp = 120 << 10
	s.WeakAskFirst(3 * time.Second)
	checkWait(t, s, 1.2)
}

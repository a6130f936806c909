package sim_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// For 100 s, every machine runs for only a fiftieth of a second at a time.
func TestASiteThatIsStarvedOfProcessorTimeGoesOn(t *testing.T) {
	const run = 0.02
	for _, pause := range []float64{0.9, 1.5} {
		st := story{nodes: 5, size: 4 * sim.MiB, pulls: map[int]float64{1: 3}}
		for node := range st.nodes {
			for at := 2 + 0.37*float64(node); at < 100; at += pause + run {
				st.faults = append(st.faults, fault(sim.Pause, at, at+pause, node))
			}
		}
		if r := sim.Run(st.scenario(0), nil); r.Err != nil || r.Longest > 45*time.Second {
			t.Errorf("with pauses of %.1f s, the pull took %s; error: %v", pause, r.Longest, r.Err)
		}
	}
}

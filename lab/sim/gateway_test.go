package sim_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// The asker stalls, so the gateway is as far ahead as it may be when its cache is lost.
func TestAGatewayTakesNoMoreWithItThanTheSlackReplaces(t *testing.T) {
	for seed := range uint64(24) {
		progress := 0.1 + float64(seed%6)/10
		s := sim.Cold(seed, 5, 24*sim.MiB, 8*sim.MiB,
			sim.Fault{Kind: sim.Kill, Victims: []int{4}, Progress: progress, Delay: seconds(1.5), For: time.Second},
			sim.Fault{Kind: sim.Pause, Victims: []int{1}, Progress: progress, For: 2 * time.Second})
		s.Sites[0].Gateways, s.Sites[0].Link, s.Sites[0].HelperCache = 1+int(seed%2), 100*sim.MiB, 512*sim.MiB
		s.Pulls = []sim.Pull{{Node: 1, At: 20 * time.Second}}
		if r := sim.Run(s, nil); r.Err != nil || r.WorstRatio > 1.3 {
			t.Errorf("seed %d: the hub sent %.2f copies; error: %v", seed, r.WorstRatio, r.Err)
		}
	}
}

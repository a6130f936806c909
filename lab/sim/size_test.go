package sim_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/sim"
)

func TestRandomFaultsAtRealSize(t *testing.T) {
	for i, r := range sim.RunAll(scaled(32), func(i int) sim.Scenario { return sim.DrawRealSize(uint64(i)) }) {
		if r.Err != nil {
			t.Errorf("%v\nsee it happen: go run ./cmd/kettle-lab sim replay --real-size %d", r.Err, i)
		}
	}
}

package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// The clock is simulated, so these limits do not depend on the machine.
func TestOneFaultCostsTheOthersSeconds(t *testing.T) {
	const size, rate = 64 * sim.MiB, 8 * sim.MiB
	const limit = size/rate*time.Second + 5*time.Second
	var faults []sim.Fault
	for _, kind := range []sim.Kind{
		sim.Kill, sim.PowerOff, sim.Leave, sim.Pause, sim.Throttle, sim.SlowUpload, sim.Split, sim.Mute, sim.Deafen, sim.Sever,
	} {
		for _, aim := range []sim.Role{sim.Coordinator, sim.Successor, sim.Fetcher} {
			for _, progress := range []float64{0.001, 0.5, 0.99} {
				faults = append(faults, sim.Fault{Kind: kind, Aim: aim, Count: 1, Progress: progress, For: 30 * time.Second})
			}
		}
	}
	results := sim.RunAll(scaled(len(faults)), func(i int) sim.Scenario { return sim.Cold(uint64(i), 7, size, rate, faults[i]) })
	for i, r := range results {
		if r.Err != nil {
			t.Errorf("%s: %v", faults[i], r.Err)
		} else if worst := slices.Max(r.Waits); worst > limit {
			t.Errorf("%s: a healthy node waited %s, more than %s", faults[i], worst, limit)
		}
	}
}

func TestAHealthySiteRunsAtTheFloor(t *testing.T) {
	const size, rate = 64 * sim.MiB, 4 * sim.MiB
	r := sim.Run(sim.Cold(1, 20, size, rate), nil)
	if r.Err != nil {
		t.Fatal(r.Err)
	}
	if over := slices.Max(r.Waits).Seconds() / (size / rate); over < 1 || over > 1.02 || r.OriginBytes != size {
		t.Errorf("the worst wait is %.3f times the floor, for %d origin bytes; want 1 to 1.02, and %d", over, r.OriginBytes, size)
	}
}

func TestASiteRepairsAFlippedBitOnce(t *testing.T) {
	const size = 16 * sim.MiB
	r := sim.Run(sim.Cold(1, 8, size, 8*sim.MiB, sim.Fault{Kind: sim.FlipBit, Progress: 0.5}), nil)
	if r.Err != nil || r.WorstRatio <= 1 || r.WorstRatio > 1.7 {
		t.Errorf("a wrong piece half way cost %.2f times the file, want about 1.5; error: %v", r.WorstRatio, r.Err)
	}
}

// Every fetcher meets a failure of the hub, so it must not make them look as bad as one that passes nothing on.
func TestAHubFailureDoesNotHideABadUploader(t *testing.T) {
	const size, rate = 64 * sim.MiB, 8 * sim.MiB
	const failure = 3 * time.Second
	const limit = size/rate*time.Second + failure + 7*time.Second
	var pairs [][]sim.Fault
	for _, kind := range []sim.Kind{sim.IgnoreRange, sim.HubErrors, sim.HubDown, sim.HubStalls} {
		for _, progress := range []float64{0.001, 0.1, 0.3, 0.5, 0.7} {
			for _, delay := range []time.Duration{0, time.Second, 2 * time.Second} {
				pairs = append(pairs, []sim.Fault{
					{Kind: sim.SlowUpload, Aim: sim.Fetcher, Count: 1, Progress: progress, For: 2 * time.Minute},
					{Kind: kind, Aim: sim.Anyone, Progress: progress, Delay: delay, For: failure},
				})
			}
		}
	}
	results := sim.RunAll(scaled(len(pairs)), func(i int) sim.Scenario {
		return sim.Cold(uint64(i), 7, size, rate, pairs[i]...)
	})
	for i, r := range results {
		if r.Err != nil {
			t.Errorf("%s: %v", pairs[i], r.Err)
		} else if worst := slices.Max(r.Waits); worst > limit {
			t.Errorf("%s: a healthy node waited %s, more than %s", pairs[i], worst, limit)
		}
	}
}

package sim_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/lab/sim"
)

// Run with EXPERIMENT=1 go test -run Experiment -v.
func experiment(t *testing.T) {
	if os.Getenv("EXPERIMENT") == "" {
		t.Skip("an experiment; set EXPERIMENT=1")
	}
}

const quick = 1100 * time.Millisecond

func TestExperimentOwnersOnRandomSchedules(t *testing.T) {
	experiment(t)
	var all []sim.Scenario
	for seed := uint64(0); len(all) < 2000; seed++ {
		s := sim.Draw(seed)
		// The rival has no repair, and no answer to an ignored range.
		if len(s.Sites) == 1 && !slices.ContainsFunc(s.Faults, func(f sim.Fault) bool { return f.Kind == sim.FlipBit || f.Kind == sim.IgnoreRange }) {
			all = append(all, s)
		}
	}
	for _, timeout := range []time.Duration{0, quick, all[0].DeadAfter} {
		var broken, other int
		var waits, ratios []float64
		for _, r := range sim.RunAll(len(all), func(i int) sim.Scenario { s := all[i]; s.OwnerTimeout = timeout; return s }) {
			if r.Err != nil && strings.Contains(r.Err.Error(), "origin bound") {
				broken++
			} else if r.Err != nil {
				other++
			}
			if ratios = append(ratios, r.WorstRatio); len(r.Waits) > 0 {
				waits = append(waits, slices.Max(r.Waits).Seconds())
			}
		}
		slices.Sort(waits)
		slices.Sort(ratios)
		fmt.Printf("timeout %s: bound broken %d, other %d; wait p50 %.1f p90 %.1f p99 %.1f; ratio p50 %.2f p99 %.2f\n", timeout, broken, other,
			waits[len(waits)/2], waits[len(waits)*9/10], waits[len(waits)*99/100], ratios[len(ratios)/2], ratios[len(ratios)*99/100])
	}
}

func summarise(name string, floor float64, results []sim.Result) {
	var wait, longest, ratio float64
	for _, r := range results {
		wait, longest, ratio = max(wait, slices.Max(r.Waits).Seconds()), max(longest, r.Longest.Seconds()), max(ratio, r.WorstRatio)
	}
	fmt.Printf("%s: healthy %.1f s (%.2f), all %.1f s, origin %.3f\n", name, wait, wait/floor, longest, ratio)
}

func TestExperimentOwnersOnOneFault(t *testing.T) {
	experiment(t)
	for _, f := range []sim.Fault{
		{Kind: sim.Rot, Progress: 2},
		{Kind: sim.Kill, Aim: sim.Fetcher, Count: 3, Progress: 0.5, For: sim.Forever},
		{Kind: sim.Kill, Aim: sim.Coordinator, Count: 1, Progress: 0.5, For: sim.Forever},
		{Kind: sim.Pause, Aim: sim.Fetcher, Count: 3, Progress: 0.97, For: 100 * time.Second},
		{Kind: sim.Throttle, Aim: sim.Fetcher, Count: 3, Progress: 0.5, For: 100 * time.Second},
		{Kind: sim.Split, Aim: sim.Anyone, Count: 8, Progress: 0.25, For: 30 * time.Second},
	} {
		for _, timeout := range []time.Duration{0, quick, time.Minute} {
			summarise(fmt.Sprint(f, " timeout ", timeout), 10.24, sim.RunAll(5, func(i int) sim.Scenario {
				s := sim.Cold(uint64(i), 20, 256*sim.MiB, 25*sim.MiB, f)
				s.OwnerTimeout = timeout
				return s
			}))
		}
	}
}

func TestExperimentSplitWait(t *testing.T) {
	experiment(t)
	for _, length := range []time.Duration{5 * time.Second, 2 * time.Minute, 15 * time.Minute} {
		for _, wait := range []time.Duration{2 * time.Second, time.Minute, 10 * time.Minute} {
			summarise(fmt.Sprint("split ", length, " wait ", wait), 64, sim.RunAll(5, func(i int) sim.Scenario {
				s := sim.Cold(uint64(i), 20, 256*sim.MiB, 4*sim.MiB, sim.Fault{Kind: sim.Split, Aim: sim.Anyone, Count: 8, Progress: 0.25, For: length})
				s.SplitWait = wait
				return s
			}))
		}
	}
}

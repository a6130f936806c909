package sweep

import (
	"context"
	"slices"

	"github.com/kettle-swarm/kettle/lab/report"
	"github.com/kettle-swarm/kettle/lab/scenario"
	"github.com/kettle-swarm/kettle/lab/sim"
)

// worstTarget is the most that any draw should take, over its floor.
const worstTarget = 1.2

var kinds = map[scenario.Action]sim.Kind{
	scenario.Kill: sim.Kill, scenario.Pause: sim.Pause, scenario.Throttle: sim.Throttle, scenario.Split: sim.Split,
}

func (d Draw) isWeak(node int) bool { return sim.Site{Nodes: d.Nodes, Weak: d.Weak}.IsWeak(node) }

// isOld reports whether a node is one of the first Old that are not weak, leaving out the first two.
func (d Draw) isOld(node int) bool {
	before := 0
	for other := 2; other < node; other++ {
		if !d.isWeak(other) {
			before++
		}
	}
	return node >= 2 && !d.isWeak(node) && before < d.Old
}

// Workload returns the draw as the simulation runs it.
func (d Draw) Workload() sim.Workload {
	s := sim.Real(uint64(d.Number), d.Nodes, d.Link, 0)
	s.Releases[0] = slices.Repeat([]int64{d.Size / int64(d.Shards)}, d.Shards)
	if d.SmallFiles {
		s.Releases[0] = append(s.Releases[0], 1<<10, 9*sim.MiB)
	}
	site := &s.Sites[0]
	site.Latency = d.RoundTrip / 2
	site.HubDelay = d.Latency
	site.Weak, site.WeakUp = d.Weak, d.WeakUp
	site.Ports = map[int]int64{}
	for node := range d.Nodes {
		if d.isOld(node) {
			site.Ports[node] = d.OldLink
		}
	}
	if d.Holder {
		s.StartAtHolder()
	}
	if d.WeakFirst {
		s.WeakAskFirst(headStart)
	}
	if d.Spread > 0 {
		s.Stagger(d.Spread)
	}
	if f := d.Fault; f.Do != "" {
		fault := sim.Fault{
			Kind: kinds[f.Do], Aim: sim.Taker, Count: f.Count, Progress: f.Progress, For: f.For, Rate: int64(f.Rate),
		}
		if f.For == 0 {
			fault.For = sim.Forever
		}
		s.Faults = append(s.Faults, fault)
	}
	return sim.Workload{Name: d.Name(), Scenario: s, Target: sim.Target{Ratio: worstTarget}}
}

// Simulate runs draws in the simulation, the largest first. Each result goes to finished, from the caller's goroutine.
// It returns as soon as the context ends, and the runs under way then end unheard.
func Simulate(ctx context.Context, draws []Draw, finished func(Result)) {
	draws = slices.SortedStableFunc(slices.Values(draws), func(a, b Draw) int { return b.Nodes - a.Nodes })
	results := make(chan Result, len(draws))
	go sim.SideBySide(len(draws), func(i int) (none struct{}) {
		if ctx.Err() == nil {
			results <- draws[i].simulate()
		}
		return none
	})
	for range draws {
		select {
		case r := <-results:
			finished(r)
		case <-ctx.Done():
			return
		}
	}
}

// simulate fills in as much of a report as the simulation can.
func (d Draw) simulate() Result {
	f := sim.Measure(d.Workload().Scenario, nil)
	worst := f.WorstCharged()
	waits := report.Waits{
		Pulls:     len(f.Pulls),
		OverFloor: report.Spread{P50: f.Median().Charged(), Worst: worst.Charged()},
		Worst:     report.Wait{Seconds: worst.Wait.Seconds(), Floor: worst.Floor.Seconds(), FloorBy: string(worst.By)},
	}
	return Result{Draw: d, Simulated: true, Failure: f.Err, Report: report.Report{
		Nodes: d.Nodes, OK: f.Err == nil, Healthy: waits, All: waits,
		WorstOrigin: f.Origin, WorstFile: f.WorstRatio, Copies: report.Copies{Mute: f.Mute},
	}}
}

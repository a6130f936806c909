package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// everyPair is how many seeds in a row give every ordered pair of faults.
var everyPair = len(sim.Kinds()) * len(sim.Kinds())

func TestEveryPairOfFaults(t *testing.T) {
	drawn := map[[2]sim.Kind]bool{}
	for seed := range uint64(everyPair) {
		faults := sim.DrawPair(seed).Faults
		drawn[[2]sim.Kind{faults[len(faults)-2].Kind, faults[len(faults)-1].Kind}] = true
	}
	if len(drawn) != everyPair {
		t.Errorf("%d of %d pairs are drawn", len(drawn), everyPair)
	}
	for seed, r := range sim.RunAll(scaled(everyPair), func(i int) sim.Scenario { return sim.DrawPair(uint64(i)) }) {
		if r.Err != nil {
			t.Errorf("%v\nsee it happen: go run ./cmd/kettle-lab sim replay --pairs %d", r.Err, seed)
		}
	}
}

// wantWithin runs a scenario, and holds the machines that no fault was aimed at to a wait.
func wantWithin(t *testing.T, s sim.Scenario, limit time.Duration) {
	t.Helper()
	if r := sim.Run(s, nil); r.Err != nil || len(r.Waits) == 0 || slices.Max(r.Waits) > limit {
		t.Errorf("%swaits of %v, where %s are allowed; error: %v", s, r.Waits, limit, r.Err)
	}
}

// Each of the files has been begun, so each would cost more if it started again without ranges.
func TestAReleaseWaitsOnceForRangesToReturn(t *testing.T) {
	s := sim.Cold(1, 4, 0, 8*sim.MiB, sim.Fault{Kind: sim.IgnoreRange, Progress: 0.2, For: sim.Forever})
	s.Releases = [][]int64{slices.Repeat([]int64{4 * sim.MiB}, 6)}
	wantWithin(t, s, 45*time.Second)
}

func TestOneTokensPauseDelaysNobodyElse(t *testing.T) {
	s := sim.Cold(1, 6, 32*sim.MiB, 8*sim.MiB,
		sim.Fault{Kind: sim.ThrottleToken, Aim: sim.Fetcher, Count: 1, Progress: 0.3, For: time.Minute})
	s.Tokens = 2
	wantWithin(t, s, 5*time.Second)
}

// The download takes 4 s, and the audit up to 6 s more.
func TestARepairGoesOnWithoutAnAuditorThatCannotUseTheHub(t *testing.T) {
	for kind, limit := range map[sim.Kind]time.Duration{sim.ThrottleToken: 15 * time.Second, sim.CutFromHub: 30 * time.Second} {
		s := sim.Cold(1, 6, 32*sim.MiB, 8*sim.MiB,
			sim.Fault{Kind: sim.FlipBit, Progress: 0.8},
			sim.Fault{Kind: kind, Aim: sim.Fetcher, Count: 1, InRepair: true, Delay: time.Second, For: 2 * time.Minute})
		s.Tokens = 6
		wantWithin(t, s, limit)
	}
}

// The download takes 8 s, and the audit 11 s more.
func TestASlowAuditorIsReplaced(t *testing.T) {
	wantWithin(t, sim.Cold(1, 8, 64*sim.MiB, 8*sim.MiB,
		sim.Fault{Kind: sim.FlipBit, Progress: 0.8},
		sim.Fault{Kind: sim.Throttle, Aim: sim.Fetcher, Count: 1, InRepair: true, Delay: time.Second, For: 2 * time.Minute},
	), 30*time.Second)
}

// While the hub fails, one lease at a time tests it. The download takes 8 s, and the hub fails for 3 s.
func TestAStuckFetcherDoesNotHideThatTheHubIsBack(t *testing.T) {
	for _, kind := range []sim.Kind{sim.Throttle, sim.CutFromHub} {
		s := sim.Cold(1, 8, 64*sim.MiB, 8*sim.MiB,
			sim.Fault{Kind: sim.HubThrottles, Progress: 0.5, Delay: 100 * time.Millisecond, For: 3 * time.Second},
			sim.Fault{Kind: kind, Aim: sim.Fetcher, Count: 1, Progress: 0.5, For: 2 * time.Minute})
		s.Tokens = 8
		wantWithin(t, s, 20*time.Second)
	}
}

// The throttle fills both links with origin data, so that the member loses its session and a probe takes many seconds.
// The cut that follows is shorter than DeadAfter, so the member must not be given up, nor its audit repeated.
func TestCongestionDoesNotCountTowardAMembersDeath(t *testing.T) {
	const ms = time.Millisecond
	for _, cut := range []time.Duration{11 * time.Second, 16872 * ms} {
		s := sim.Scenario{
			Seed: 173, BootSpread: time.Second, Tokens: 1,
			DeadAfter: 15 * time.Second, SplitWait: 40 * time.Second, RestartGrace: 5 * time.Second,
			Sites: []sim.Site{{
				Nodes: 2, Seeds: 2, Link: 12 * sim.MiB, Origin: 8 * sim.MiB, Connection: 50 * sim.MiB,
				Latency: 2 * ms, HubDelay: 2 * ms,
			}},
			Releases: [][]int64{{6465030, 8255506, 7791337, 4136870}},
			Pulls:    []sim.Pull{{Node: 0, At: 3752 * ms}, {Node: 1, At: 3683 * ms}},
			Faults: []sim.Fault{
				{Kind: sim.FlipBit, Progress: 0.54},
				{Kind: sim.Throttle, Aim: sim.Successor, Count: 2, InRepair: true, For: 6467 * ms},
				{Kind: sim.Split, Aim: sim.Successor, Count: 1, InRepair: true, Delay: 6479 * ms, For: cut},
			},
		}
		if r := sim.Run(s, nil); r.Err != nil {
			t.Errorf("%s%v", s, r.Err)
		}
	}
}

// The only holder of part of a file is given up behind a cut. When that heals, its link is so full of origin data that
// a handshake takes seconds. It must rejoin before the site has fetched all its pieces again.
func TestACongestedNodeRejoinsItsSite(t *testing.T) {
	s := congested()
	if r := sim.Run(s, nil); r.Err != nil {
		t.Errorf("%s%v", s, r.Err)
	}
}

func congested() sim.Scenario {
	const ms = time.Millisecond
	return sim.Scenario{
		Seed: 4583, DeadAfter: 15 * time.Second, SplitWait: 40 * time.Second, RestartGrace: 5 * time.Second,
		Sites: []sim.Site{{
			Nodes: 5, Seeds: 2, Link: 120 * sim.MiB, Origin: 4 * sim.MiB, Connection: sim.MiB,
			Latency: 100 * time.Microsecond, HubDelay: 80 * ms,
		}},
		Releases: [][]int64{{8111084, 5622527, 5560014, 3335804}},
		Pulls:    []sim.Pull{{Node: 1, At: 18153 * ms}, {Node: 2, At: 4803 * ms}, {Node: 3, At: 14190 * ms}},
		Faults: []sim.Fault{
			{Kind: sim.Throttle, Victims: []int{2, 3, 4}, Progress: 0.2113, For: 44038 * ms},
			{Kind: sim.Split, Victims: []int{2}, Progress: 0.2113, Delay: 3 * ms, For: 15163 * ms},
		},
	}
}

package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// Machine 2 asks just before machine 1 has finished, and is gone before it has taken the last pieces. Those must not
// count as stuck on machine 1 for all the time in which nobody was there to take them.
func TestALateJoinerTakesNothingFromTheHubBesideAnIdleHolder(t *testing.T) {
	const size = 15 * sim.MiB
	for name, gone := range map[string]func(*sim.Scenario){
		"after a pull that was cancelled": func(s *sim.Scenario) {
			s.Pulls[1].Cancel = time.Second
			s.Pulls = append(s.Pulls, sim.Pull{Node: 3, At: seconds(30)})
		},
		"after its own pause": func(s *sim.Scenario) { s.Faults = append(s.Faults, fault(sim.Pause, 10.3, 20, 2)) },
	} {
		s := story{nodes: 4, size: size, pulls: map[int]float64{1: 5, 2: 9.9}}.scenario(0)
		s.Sites[0].Link = 3 * sim.MiB
		gone(&s)
		if r := sim.Run(s, nil); r.Err != nil || r.OriginBytes != size {
			t.Errorf("%s, the hub sent %.2f copies; error: %v", name, float64(r.OriginBytes)/size, r.Err)
		}
	}
}

// A restarted site presumes that the seed may be running. That guess must not come back to it as a fact, from another
// node or from a disk.
func TestASeedThatHasLongBeenOffDoesNotHoldUpARestartedSite(t *testing.T) {
	off := fault(sim.PowerOff, 3, forGood, 2)
	for name, restarts := range map[string][]sim.Fault{
		"one restart":  {fault(sim.Kill, 34, 35, 0, 1, 3, 4)},
		"two restarts": {fault(sim.Kill, 30, 31, 0, 1, 3, 4), fault(sim.Kill, 34, 35, 0, 1, 3, 4)},
		"a restart and the loss of the coordinator": {fault(sim.Kill, 34, 35, 0, 1, 3, 4), fault(sim.Leave, 35.5, 36, 0)},
	} {
		t.Run(name, func(t *testing.T) {
			st := story{nodes: 5, seeds: 3, faults: append(restarts, off), pulls: map[int]float64{4: 37}}
			if r := sim.Run(st.scenario(0), nil); r.Err != nil || r.Longest > 4*time.Second {
				t.Errorf("the pull took %s; error: %v", r.Longest, r.Err)
			}
		})
	}
}

// The only gateway sends so slowly that the askers accuse it, and the site stops counting what it holds.
func TestAnAccusedHelperIsNotSentForPiecesThatItHas(t *testing.T) {
	for seed := range uint64(4) {
		faults := []sim.Fault{fault(sim.Sever, 4, 90, 2), fault(sim.SlowUpload, 4, 90, 2)}
		s := story{nodes: 3, size: 2 * sim.MiB, faults: faults, pulls: map[int]float64{0: 8}}.scenario(seed)
		s.Sites[0].Gateways = 1
		if r := sim.Run(s, nil); r.Err != nil || r.WorstRatio > 1.3 {
			t.Errorf("the hub sent %.2f copies; error: %v", r.WorstRatio, r.Err)
		}
	}
}

func TestTheOriginRateIsNotTakenForAStall(t *testing.T) {
	const size = 12 * sim.MiB
	for seed := range uint64(8) {
		for _, limit := range []int64{4 * sim.MiB, sim.MiB / 8} { // At the lower one, a piece is two seconds' worth.
			s := sim.Cold(seed, 3, size, 100*sim.MiB)
			s.OriginLimit = limit
			frozen := sim.Fault{Kind: sim.Pause, Victims: []int{0, 1, 2}, Progress: float64(seed+1) / 10, For: seconds(1.8)}
			for _, s.Faults = range [][]sim.Fault{nil, {frozen}} {
				r := sim.Run(s, nil)
				if r.Err != nil || r.OriginBytes != size || r.Longest.Seconds() < 0.9*size/float64(limit) {
					t.Errorf("at %d B/s, with %v, the hub sent %d bytes in %s; error: %v", limit, s.Faults, r.OriginBytes, r.Longest, r.Err)
				}
			}
		}
	}
}

// A slow response says nothing about its fetcher's uplink. The late joiner's own port is too slow to prove that uplink.
func TestAHiccupOfTheHubCostsALateJoinerNothing(t *testing.T) {
	const size = 16 * sim.MiB
	for tenths := range 10 {
		hiccup := sim.Fault{Kind: sim.HubStalls, Progress: float64(tenths) / 10, For: seconds(1.2)}
		s := story{nodes: 3, size: size, faults: []sim.Fault{hiccup}, pulls: map[int]float64{1: 5, 2: 15}}.scenario(0)
		s.Sites[0].Origin, s.Sites[0].Ports = 32*sim.MiB, map[int]int64{2: 2 * sim.MiB}
		if r := sim.Run(s, nil); r.Err != nil || r.OriginBytes != size {
			t.Errorf("after a hiccup at %d0%%, the hub sent %.2f copies; error: %v", tenths, float64(r.OriginBytes)/size, r.Err)
		}
	}
}

// Tests of real nodes cannot always demand this, since a busy machine holds them up.
func TestAnUndisturbedSiteSpendsNoSlack(t *testing.T) {
	const size = 4*sim.MiB + 123
	for name, st := range map[string]story{
		"all at once, and a late joiner": {nodes: 5, pulls: map[int]float64{0: 5, 1: 5, 2: 5, 3: 5, 4: 15}},
		"one after another":              {nodes: 3, pulls: map[int]float64{1: 5, 2: 8}},
		"beside a deaf successor":        {nodes: 3, pulls: map[int]float64{0: 5, 2: 5}, faults: []sim.Fault{fault(sim.Deafen, 4, 30, 1)}},
		"after a rolling restart": {nodes: 3, pulls: map[int]float64{0: 5, 1: 20, 2: 20}, faults: []sim.Fault{
			fault(sim.Leave, 8, 9, 0), fault(sim.Leave, 11, 12, 1), fault(sim.Leave, 14, 15, 2),
		}},
	} {
		st.size = size
		for seed := range uint64(8) {
			if r := sim.Run(st.scenario(seed), nil); r.Err != nil || r.OriginBytes != size {
				t.Errorf("%s, with seed %d: the hub sent %d bytes; error: %v", name, seed, r.OriginBytes, r.Err)
			}
		}
	}
}

// A frozen fetcher is missed after 1.1 s, and the origin link has work for less than half of that.
func TestFetchersThatFreezeNearTheEndHardlyIdleTheOrigin(t *testing.T) {
	var over time.Duration
	const seeds = 4
	for seed := range uint64(seeds) {
		frozen := sim.Fault{Kind: sim.Pause, Victims: []int{5, 6, 7}, Progress: 0.98, For: seconds(10)}
		s := sim.Cold(seed, 12, 512*sim.MiB, 25*sim.MiB, frozen)
		s.Ordered = true // A frozen replica holds up every lease until it is missed.
		r := sim.Run(s, nil)
		if r.Err != nil || r.WorstRatio > 1.02 {
			t.Errorf("seed %d took %.3f copies; error: %v", seed, r.WorstRatio, r.Err)
		}
		over += (slices.Max(r.Waits) - seconds(512.0/25)) / seeds
	}
	if over > 700*time.Millisecond {
		t.Errorf("the last machine waited %v more than the floor, on average", over)
	}
}

// Alone it would take 6 s, and with nine tenths of the link 6.7.
func TestASmallReleaseDoesNotEndOnALongLease(t *testing.T) {
	s := sim.Cold(1, 8, 0, 24*sim.MiB)
	s.Releases = [][]int64{slices.Repeat([]int64{80 * sim.MiB}, 5), {72 * sim.MiB, 72 * sim.MiB}}
	for i := 4; i < 8; i++ {
		s.Pulls[i].Release = 1
		s.Pulls[i].At += seconds(6)
	}
	r := sim.Run(s, nil)
	if slices.Sort(r.Waits); r.Err != nil || r.Waits[3] > seconds(7.5) {
		t.Errorf("the waits are %v; error: %v", r.Waits, r.Err)
	}
}

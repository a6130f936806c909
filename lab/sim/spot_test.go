package sim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// Three lasting seeds are idle. Twelve spot machines ask together, and ten of them vanish. The simulation checks that only what
// they alone had, or were receiving, is fetched again.
func TestSpotMachinesThatVanishHoldUpNoSmallFile(t *testing.T) {
	const seeds, spot = 3, 12
	releases := [][]int64{{4 * sim.MiB, 4 * sim.MiB, 8 * sim.MiB}, slices.Repeat([]int64{600 << 10}, 30)}
	results := sim.RunAll(8, func(i int) sim.Scenario {
		draw := rand.New(rand.NewPCG(uint64(i), 1))
		marked := draw.Perm(spot)
		for j := range marked {
			marked[j] += seeds
		}
		loss := sim.Fault{Kind: sim.PowerOff, Victims: marked[2:], Progress: 0.05 + 0.9*draw.Float64(), For: 100 * time.Second}
		s := sim.Cold(uint64(i), seeds+spot, 0, 8*sim.MiB, loss)
		s.Releases, s.Ordered, s.Sites[0].Spot, s.Pulls = [][]int64{releases[i%2]}, true, marked, s.Pulls[seeds:]
		return s
	})
	var bug error
	for seed, r := range results {
		if r.Err != nil {
			t.Errorf("seed %d: %v", seed, r.Err)
		} else if wait := slices.Max(r.Waits); wait > 10*time.Second {
			bug = fmt.Errorf("seed %d: a survivor waited %s", seed, wait)
		}
	}
	wantNone(t, bug)
}

func TestASpotMachineThatVanishesWithTheOnlyCopyHoldsUpNoPull(t *testing.T) {
	for seed := range uint64(4) {
		r := sim.Run(onlyCopyOnSpot(seed, fault(sim.PowerOff, 30, forGood, 4)), nil)
		if r.Err != nil || r.Longest > 15*time.Second {
			t.Errorf("seed %d: the pull took %s; error: %v", seed, r.Longest, r.Err)
		}
	}
}

// onlyCopyOnSpot has a spot machine fetch a file, and another ask for it a second after a fault at 30 s.
func onlyCopyOnSpot(seed uint64, faults ...sim.Fault) sim.Scenario {
	s := story{nodes: 5, faults: faults, pulls: map[int]float64{4: 2, 3: 31}}.scenario(seed)
	s.Sites[0].Spot, s.DeadAfter = []int{3, 4}, time.Minute
	return s
}

func TestASpotMachineThatIsNotWhollySilentForThreeSecondsCostsNoCopy(t *testing.T) {
	for name, faults := range map[string][]sim.Fault{
		"paused":                        {fault(sim.Pause, 30, 50, 4)},
		"restarted":                     {fault(sim.Kill, 30, 34, 4)},
		"restarted, and then cut off":   {fault(sim.Kill, 30, 34, 4), fault(sim.Split, 31.5, 33.4, 4)},
		"briefly cut off":               {fault(sim.Split, 30, 31.8, 4)},
		"cut off with the majority":     {fault(sim.Split, 30, 45, 0, 3)},
		"while the coordinator is away": {fault(sim.Split, 30, 34, 4), fault(sim.Pause, 30.5, 33.5, 0, 1, 2)},
	} {
		if err := breach(t, 4, func(seed uint64) sim.Scenario { return onlyCopyOnSpot(seed, faults...) }); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The file takes the origin several seconds, and the holder is back soon after the site has begun to fetch it again.
func TestFetchingAgainStopsWhenASpotMachineReturns(t *testing.T) {
	s := onlyCopyOnSpot(0, fault(sim.Split, 30, 34, 4))
	s.Releases, s.Sites[0].Origin = [][]int64{{40 * sim.MiB}}, 2*sim.MiB
	if r := sim.Run(s, nil); r.Err != nil || r.WorstRatio <= 1 || r.WorstRatio > 1.3 {
		t.Errorf("it cost %.2f copies; error: %v", r.WorstRatio, r.Err)
	}
}

// A spot machine on the smaller side is dead, and not merely paused, however the site is cut.
func TestASpotMachineOnALosingSideCostsOneCopy(t *testing.T) {
	shatter := fault(sim.Shatter, 30, 45)
	shatter.Groups = [][]int{{0, 1, 2, 3}, {4}}
	if r := sim.Run(onlyCopyOnSpot(0, shatter), nil); r.Err != nil || r.WorstRatio != 2 {
		t.Errorf("it cost %.2f copies; error: %v", r.WorstRatio, r.Err)
	}
}

// The coordinator is deaf. It wins the tie of the two lasting machines, and hears none of the spot machines, which have the file.
func TestACoordinatorThatWinsOnlyATieWritesOffNoSpotMachine(t *testing.T) {
	s := sim.DrawStored(7320328)
	s.Head = 4
	if r := sim.Run(s.WithSpot().WithRacks(), nil); r.Err != nil {
		t.Error(r.Err)
	}
}

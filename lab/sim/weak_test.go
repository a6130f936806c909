package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// weakAskers has ten machines of forty, which upload at a twentieth of the origin's rate, ask before the rest.
// The origin link needs 15 s for the release.
func weakAskers(seed uint64, lead time.Duration) sim.Scenario {
	s := sim.Cold(seed, 40, 0, 4*sim.MiB)
	s.Releases[0] = []int64{900, 40 * sim.MiB, 20 * sim.MiB}
	s.Sites[0].Link = 40 * sim.MiB
	s.Sites[0].Weak = 10
	s.Sites[0].WeakUp = sim.MiB / 5
	s.WeakAskFirst(lead)
	return s
}

func TestPiecesAreNotTrappedBehindWeakAskers(t *testing.T) {
	for name, lead := range map[string]time.Duration{"during the download": 10 * time.Second, "after it": 40 * time.Second} {
		t.Run("the rest ask "+name, func(t *testing.T) {
			t.Parallel()
			wantWithin(t, weakAskers(1, lead), 20*time.Second)
		})
	}
}

// The same on more seeds. One schedule in twenty is late, so the allowance is passed about once in 400 draws.
func TestWeakAskersMakeFewSchedulesLate(t *testing.T) {
	led := func(lead time.Duration) func(int) sim.Scenario {
		return func(seed int) sim.Scenario { return weakAskers(uint64(seed), lead) }
	}
	allowed := spread{seeds: 12, late: 3, limit: 20 * time.Second, median: 20 * time.Second, most: 35 * time.Second}
	_ = misses(t, allowed, led(10*time.Second))
	_ = misses(t, allowed, led(40*time.Second))
}

// Any change to a message draws the schedules afresh, so this looks for a late one, and stops at the first.
func TestWeakAskersMakeNoScheduleLate(t *testing.T) {
	const batch, most = 8, 400
	var bug error
	for first := 0; first < most && bug == nil; first += batch {
		for i, r := range sim.RunAll(batch, func(i int) sim.Scenario { return weakAskers(uint64(first+i), 10*time.Second) }) {
			if r.Err != nil {
				t.Fatalf("seed %d: %v", first+i, r.Err)
			}
			if worst := slices.Max(r.Waits); worst > 20*time.Second {
				bug = fmt.Errorf("seed %d: the worst wait is %v", first+i, worst)
			}
		}
	}
	knownissue.Expect(t, bug)
}

func TestWeakAskersAreServedThroughCachesSmallerThanTheRelease(t *testing.T) {
	s := weakAskers(1, 0)
	s.Sites[0].HelperCache = 4 * sim.MiB
	s.Pulls = slices.DeleteFunc(s.Pulls, func(p sim.Pull) bool { return !s.Sites[0].IsWeak(p.Node) })
	wantWithin(t, s, 20*time.Second)
}

func TestTheBoundHoldsWhenHelpersOfWeakAskersFail(t *testing.T) {
	kinds := []sim.Kind{sim.Kill, sim.PowerOff, sim.Pause, sim.SlowUpload, sim.Split}
	scenario := func(i int) sim.Scenario {
		s := weakAskers(uint64(i), 10*time.Second)
		s.Faults = []sim.Fault{{
			Kind: kinds[i%len(kinds)], Aim: []sim.Role{sim.Fetcher, sim.Coordinator}[i%2], Count: 1 + i%3,
			Progress: 0.2 + 0.1*float64(i%7), For: 20 * time.Second,
		}}
		return s
	}
	for i, r := range sim.RunAll(scaled(30), scenario) {
		if r.Err != nil {
			t.Errorf("%s%v", scenario(i), r.Err)
		}
	}
}

package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// weakHead returns a site in which every fifth machine sends only 10 KiB a second, starting with the first in line.
func weakHead(seed uint64, nodes int) sim.Scenario {
	s := sim.Cold(seed, nodes, 24*sim.MiB, 800<<10)
	s.Ordered = true
	s.Sites[0].Link = 2 * sim.MiB
	s.Sites[0].Weak = nodes / 5
	s.Sites[0].WeakUp = 10 << 10
	return s
}

// One schedule in five is late, so a few seeds would pass or fail by luck, and this judges their spread. Over 43 of 144 are late in one
// draw of 500. The median is 1.237 times the floor, give or take 0.007. About one run in 600 takes over 1.625 times the floor.
func TestAWeakSeedGetsIntoItsSite(t *testing.T) {
	scenario := func(seed int) sim.Scenario { return weakHead(uint64(seed), 30) }
	floor := scenario(0).Floor()
	limit := floor * 13 / 10
	_ = misses(t, spread{seeds: 144, late: 43, limit: limit, median: floor * 126 / 100, most: limit * 5 / 4, outlier: 2 * floor}, scenario)
}

// One schedule in five is late, so over 11 of 24 are late once in a thousand draws.
func TestAWeakSeedMakesNoScheduleLate(t *testing.T) {
	scenario := func(seed int) sim.Scenario { return weakHead(uint64(seed), 30) }
	limit := scenario(0).Floor() * 13 / 10
	bug := misses(t, spread{seeds: 24, late: 11, limit: limit, median: limit, most: limit * 5 / 4}, scenario)
	for first := 24; first < 240 && bug == nil; first += 8 { // None of so few may be late.
		for i, r := range sim.RunAll(8, func(i int) sim.Scenario { return scenario(first + i) }) {
			if r.Err != nil {
				t.Fatalf("seed %d: %v", first+i, r.Err)
			} else if worst := slices.Max(r.Waits); worst > limit {
				bug = fmt.Errorf("seed %d: the worst wait is %v", first+i, worst)
			}
		}
	}
	knownissue.Expect(t, bug)
}

// aroundAWeakSeed grows a site slowly around its only seed, so that no member ever finds the coordinator silent.
func aroundAWeakSeed(seed int) sim.Scenario {
	s := weakHead(uint64(seed), 20)
	s.Sites[0].Seeds = 1
	s.BootSpread = 30 * time.Second
	for i := range s.Pulls {
		s.Pulls[i].At += 35 * time.Second
	}
	return s
}

// One schedule in thirty is late, and any change to a message draws them afresh. So this judges their spread: over 4 of 24 are late
// once in a thousand draws.
func TestACoordinatorOnAWeakUplinkStepsDown(t *testing.T) {
	floor := aroundAWeakSeed(0).Floor()
	limit := floor * 13 / 10
	_ = misses(t, spread{seeds: 24, late: 4, limit: limit, median: floor * 120 / 100, most: limit * 5 / 4}, aroundAWeakSeed)
}

// If the coordinator stayed, no run would end. One schedule in ten is late, and over 16 of 72 are late once in a thousand draws.
func TestASiteAroundAWeakSeedIsSeldomLate(t *testing.T) {
	floor := aroundAWeakSeed(0).Floor()
	limit := floor * 13 / 10
	knownissue.Expect(t, misses(t, spread{seeds: 72, late: 16, limit: limit, median: floor * 122 / 100, most: limit * 5 / 4}, aroundAWeakSeed))
}

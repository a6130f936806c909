package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// These run many draws of schedules that other tests run once, since the stalls that they look for came only in some.

func TestACoordinatorWhosePortCrawlsHandsOver(t *testing.T) {
	const limit = 13 * time.Second
	_ = misses(t, spread{seeds: 24, late: 3, limit: limit, median: limit, most: 2 * limit}, func(seed int) sim.Scenario {
		throttle := sim.Fault{Kind: sim.Throttle, Aim: sim.Coordinator, Count: 1, Progress: 0.5, For: 30 * time.Second}
		return sim.Cold(uint64(seed), 7, 64*sim.MiB, 8*sim.MiB, throttle)
	})
}

// Leases pile up while the replica confirms none, and then start together.
func TestLeasesThatAReplicaHeldUpAreNotAllRevoked(t *testing.T) {
	const limit = 15 * time.Second
	_ = misses(t, spread{seeds: 48, late: 1, limit: limit, median: limit, most: 2 * limit}, func(seed int) sim.Scenario {
		throttle := sim.Fault{Kind: sim.Throttle, Aim: sim.Successor, Count: 1, Progress: 0.5, For: 30 * time.Second}
		return sim.Cold(uint64(seed), 7, 64*sim.MiB, 8*sim.MiB, throttle)
	})
}

// The first coordinator is one of the weak askers, and steps down while their helpers are being found.
func TestWeakAskersKeepTheirHelpersThroughAChangeOfCoordinator(t *testing.T) {
	allowed := spread{seeds: 24, late: 2, limit: 26 * time.Second, median: 20 * time.Second, most: 75 * time.Second}
	_ = misses(t, allowed, func(seed int) sim.Scenario {
		s := weakAskers(uint64(seed), 0)
		s.Sites[0].HelperCache = 4 * sim.MiB
		s.Pulls = slices.DeleteFunc(s.Pulls, func(p sim.Pull) bool { return !s.Sites[0].IsWeak(p.Node) })
		return s
	})
}

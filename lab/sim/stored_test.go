package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

const storedSize = 8 * sim.MiB

// stored returns a site in which the last machine pulls a file at 20 s, and the others ask later. The coordinator
// has it only in its index from 33 s on. After a takeover or a restart, a machine takes 15 s to list its files.
func stored(seed int, asked time.Duration, faults ...sim.Fault) sim.Scenario {
	s := sim.Cold(uint64(seed), 9, storedSize, 8*sim.MiB, faults...)
	s.OldFiles = 150
	s.InventoryPage = 1
	s.RestartGrace = 3 * time.Second
	for i := range s.Pulls {
		s.Pulls[i].At = asked
	}
	s.Pulls[8].At = 20 * time.Second
	return s
}

func killCoordinator(at time.Duration) sim.Fault {
	return sim.Fault{Kind: sim.Kill, Aim: sim.Coordinator, Count: 1, Delay: at, For: 2 * time.Second}
}

func pauseHolder(at time.Duration) sim.Fault {
	return sim.Fault{Kind: sim.Pause, Aim: sim.Holder, Count: 1, Delay: at, For: 30 * time.Second}
}

func restart(aim sim.Role, count int, at time.Duration) sim.Fault {
	return sim.Fault{Kind: sim.Kill, Aim: aim, Count: count, Delay: at, For: 200 * time.Millisecond}
}

func TestASilentHolderOfAStoredFileIsKnown(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		asked  time.Duration
		faults []sim.Fault
	}{
		"from the index":                 {48 * s, []sim.Fault{pauseHolder(45 * s)}},
		"to a successor":                 {52 * s, []sim.Fault{pauseHolder(45 * s), killCoordinator(47 * s)}},
		"before it has listed its files": {55 * s, []sim.Fault{killCoordinator(45 * s), pauseHolder(50 * s)}},
		"to a second successor": {
			62 * s, []sim.Fault{killCoordinator(45 * s), pauseHolder(50 * s), killCoordinator(55 * s)},
		},
		"after its own restart":  {52 * s, []sim.Fault{restart(sim.Holder, 1, 45*s), pauseHolder(48 * s)}},
		"after the whole site's": {55 * s, []sim.Fault{restart(sim.Anyone, 9, 45*s), pauseHolder(50 * s)}},
		"and then across a takeover": {
			60 * s, []sim.Fault{restart(sim.Anyone, 9, 45*s), pauseHolder(50 * s), killCoordinator(53 * s)},
		},
		"when it restarted just after its pull": {
			38 * s, []sim.Fault{restart(sim.Holder, 1, 25*s), pauseHolder(30 * s), killCoordinator(33 * s)},
		},
		"when the coordinator died with it": {
			40 * s, []sim.Fault{killCoordinator(25 * s), restart(sim.Holder, 1, 25*s), pauseHolder(32 * s), killCoordinator(35 * s)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario := func(i int) sim.Scenario { return stored(i, c.asked, c.faults...) }
			for i, r := range sim.RunAll(scaled(16), scenario) {
				// The simulation's own check has excuses, and none of them applies here.
				if r.Err != nil || r.WorstRatio > 1.3 {
					t.Errorf("%sthe site took %.2f times the file; error: %v", scenario(i), r.WorstRatio, r.Err)
				}
			}
		})
	}
}

func TestAStoredFileIsFoundBeforeItsHolderHasListedIt(t *testing.T) {
	scenario := func(i int) sim.Scenario { return stored(i, 49*time.Second, killCoordinator(45*time.Second)) }
	for i, r := range sim.RunAll(scaled(16), scenario) {
		if r.Err != nil || r.OriginBytes != storedSize || r.Longest > 2*time.Second {
			t.Errorf("%s%d origin bytes, and a wait of %s; error: %v", scenario(i), r.OriginBytes, r.Longest, r.Err)
		}
	}
}

// The new release takes 1 s at the origin's rate.
func TestASilentNonHolderDelaysNobody(t *testing.T) {
	for name, pausedAt := range map[string]time.Duration{
		"silent before the takeover": 42 * time.Second, "silent before it has listed its files": 48 * time.Second,
	} {
		t.Run(name, func(t *testing.T) {
			scenario := func(i int) sim.Scenario {
				s := stored(i, 51*time.Second, killCoordinator(45*time.Second), pauseHolder(pausedAt))
				s.Releases = append(s.Releases, []int64{storedSize})
				for i := range s.Pulls[:8] {
					s.Pulls[i].Release = 1
				}
				return s
			}
			for i, r := range sim.RunAll(scaled(16), scenario) {
				if r.Err != nil || slices.Max(r.Waits) > 2*time.Second {
					t.Errorf("%swaits of %v; error: %v", scenario(i), r.Waits, r.Err)
				}
			}
		})
	}
}

func TestRandomFaultsAroundStoredFiles(t *testing.T) {
	for seed, r := range sim.RunAll(scaled(500), func(i int) sim.Scenario { return sim.DrawStored(uint64(i)) }) {
		if r.Err != nil {
			t.Errorf("%v\nsee it happen: go run ./cmd/kettle-lab sim replay --stored %d", r.Err, seed)
		}
	}
}

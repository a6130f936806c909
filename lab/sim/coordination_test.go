package sim_test

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// Each story below is a way for two coordinators to fetch the same pieces, and is named after the rule that prevents
// it. Each breaks the origin bound when that rule is switched off.
//
// Machines are numbered in order of succession, and the first ones are the seeds. So machine 0 is the first
// coordinator, and 1 to 3 are its replicas. Times are in seconds. A member is dead after 15 s of silence, or after 5 s
// of refusing connections, and a minority goes on alone after 40 s.

// story is one site, what goes wrong in it, and who pulls when.
type story struct {
	nodes, seeds, expect int
	size                 int64         // of the one file; by default it takes the origin one second
	grace                time.Duration // --restart-grace, if not 5 s
	faults               []sim.Fault
	pulls                map[int]float64
}

const (
	tiny = 1000 // a file with no slack at all
	// forGood is the end of a fault that is not mended while the story lasts.
	forGood = 120
)

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func fault(kind sim.Kind, from, until float64, victims ...int) sim.Fault {
	return sim.Fault{Kind: kind, Victims: victims, Delay: seconds(from), For: seconds(until - from)}
}

// restored is a wipe from which a machine comes back with the roster that it had at an earlier time.
func restored(backup, from, until float64, victim int) sim.Fault {
	f := fault(sim.Wipe, from, until, victim)
	f.Backup = seconds(backup)
	return f
}

func (st story) scenario(seed uint64) sim.Scenario {
	s := sim.Cold(seed, st.nodes, cmp.Or(st.size, 8*sim.MiB), 8*sim.MiB, st.faults...)
	s.Ordered = true
	s.BootSpread = 0
	s.Sites[0].Seeds = cmp.Or(st.seeds, 1)
	s.BootstrapExpect = st.expect
	s.DeadAfter = 15 * time.Second
	s.SplitWait = 40 * time.Second
	s.RestartGrace = cmp.Or(st.grace, 5*time.Second)
	s.Pulls = nil
	for node := range st.nodes {
		if at, pulls := st.pulls[node]; pulls {
			s.Pulls = append(s.Pulls, sim.Pull{Node: node, At: seconds(at)})
		}
	}
	return s
}

// tell runs each story with several draws of the network's jitter. Unlike the random search, it excuses no bytes.
func tell(t *testing.T, stories map[string]story) {
	t.Helper()
	for name, st := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				var trace strings.Builder
				if r := sim.Run(st.scenario(seed), &trace); r.Err != nil || r.WorstRatio > 1.3 {
					t.Fatalf("the origin sent %.2f times the file; error: %v\n%s", r.WorstRatio, r.Err, &trace)
				}
			}
		})
	}
}

func TestOnlyOneSideOfASplitUsesTheOrigin(t *testing.T) {
	tell(t, map[string]story{
		"a minority waits": {
			nodes: 5, faults: []sim.Fault{fault(sim.Split, 4, 12, 0, 1)}, pulls: map[int]float64{1: 8, 4: 8},
		},
		"only the incumbent wins a tie": {
			nodes: 4, faults: []sim.Fault{fault(sim.Split, 4, 30, 0, 1)}, pulls: map[int]float64{1: 8, 3: 8},
		},
		"nodes that join a minority get no vote": {
			nodes: 7, seeds: 3, grace: 30 * time.Second, // After that, newcomers do let a side go on.
			faults: []sim.Fault{fault(sim.Kill, 0, 8, 3, 4, 5, 6), fault(sim.Split, 4, 28, 0, 3, 4, 5, 6)},
			pulls:  map[int]float64{0: 13, 2: 7},
		},
		"nodes that join just after a cut make no quorum": {
			nodes: 5, grace: 10 * time.Second, // After that, newcomers do let a side go on.
			faults: []sim.Fault{fault(sim.Kill, 0, 4.1, 3, 4), fault(sim.Split, 4, 12, 0, 3, 4)},
			pulls:  map[int]float64{0: 8, 2: 8},
		},
		"a restarted node remembers the roster": {
			nodes:  3,
			faults: []sim.Fault{fault(sim.Kill, 4, 5, 0), fault(sim.Split, 4.5, 12, 0)},
			pulls:  map[int]float64{0: 6, 2: 2},
		},
		"a node that restarts behind a cut is not declared dead": {
			nodes:  5,
			faults: []sim.Fault{fault(sim.Kill, 4, 6, 4), fault(sim.Split, 5, 14, 4)},
			pulls:  map[int]float64{4: 2, 1: 5},
		},
	})
}

func TestTheNextCoordinatorKnowsOfEveryLease(t *testing.T) {
	tell(t, map[string]story{
		"a lease waits for the replicas": {
			nodes: 5, size: tiny, faults: []sim.Fault{fault(sim.Split, 4, 10, 0)}, pulls: map[int]float64{0: 4.1, 4: 7},
		},
		"a successor uses its copy of the budget": {
			nodes:  5,
			faults: []sim.Fault{fault(sim.Pause, 4, 12, 4), fault(sim.Kill, 4, 20, 0)},
			pulls:  map[int]float64{4: 2, 2: 6},
		},
		// Machine 1 misses the release, and then leads a quorum in which no other replica is.
		"the loss of a replica opens a new term": {
			nodes:  9,
			faults: []sim.Fault{fault(sim.Split, 4, 8, 1), fault(sim.Split, 7.9, 15, 0, 2, 3, 4)},
			pulls:  map[int]float64{2: 6, 8: 11},
		},
		// The same, but that quorum went deaf before the new term, while its reports still arrived.
		"a lease waits for a quorum to acknowledge its term": {
			nodes: 9, size: tiny,
			faults: []sim.Fault{fault(sim.Split, 4, 5.5, 1), fault(sim.Deafen, 4.7, 15, 1, 5, 6, 7, 8)},
			pulls:  map[int]float64{2: 5.3, 8: 11},
		},
		// The replica's pause delays the lease until its fetcher is paused too.
		"a node that was paused for long drops the leases in its socket": {
			nodes: 5, size: tiny,
			faults: []sim.Fault{fault(sim.Pause, 3.9, 4.4, 1), fault(sim.Pause, 4.2, 25, 4)},
			pulls:  map[int]float64{4: 4, 2: 6},
		},
		// The only holder is paused twice, and all who knew what that had cost restart in between.
		"slack is not spent again after a restart of the site": {
			nodes: 3,
			faults: []sim.Fault{
				fault(sim.SlowUpload, 3.9, 18, 2), fault(sim.Pause, 4, 8, 2), fault(sim.Kill, 7.5, 8.5, 0, 1),
				fault(sim.Kill, 8.1, 8.5, 2), fault(sim.Pause, 11, 18, 2),
			},
			pulls: map[int]float64{2: 2, 1: 4},
		},
	})
}

// In each story, part of the site fetches the file during a gap, and a coordinator that missed it then has a quorum.
func TestAQuorumIsNotEnoughAfterAGap(t *testing.T) {
	tell(t, map[string]story{
		"a node that has restarted is no witness": {
			nodes: 5,
			faults: []sim.Fault{
				fault(sim.Split, 4, 9, 0, 1), fault(sim.Split, 8.9, 15, 3, 4), fault(sim.Kill, 8.8, 9.1, 2),
			},
			pulls: map[int]float64{4: 6, 0: 11},
		},
		// The restarted nodes hear an old term from machine 0, and take it to machine 1.
		"a node catches up before it is a witness": {
			nodes: 5,
			faults: []sim.Fault{
				fault(sim.Split, 4, 9, 0, 1), fault(sim.Split, 8.9, 15, 4), fault(sim.Kill, 8.8, 9.1, 2, 3),
				fault(sim.Kill, 11, 20, 0),
			},
			pulls: map[int]float64{4: 6, 1: 12},
		},
		"a node with an old disk is no witness": {
			nodes: 5,
			faults: []sim.Fault{
				fault(sim.Split, 4, 9, 0, 1), fault(sim.Split, 8.9, 15, 3, 4), restored(3, 8.8, 9.1, 2),
			},
			pulls: map[int]float64{4: 6, 0: 11},
		},
		"half of the site is no witness for long": {
			nodes:  4,
			faults: []sim.Fault{fault(sim.Split, 4, 9, 0, 1), fault(sim.Kill, 8.9, 12.8, 0, 1)},
			pulls:  map[int]float64{1: 6, 3: 9},
		},
		// The cut keeps machine 0 from seeing its sessions close, so it never counts fewer than half.
		"a pause is a gap": {
			nodes: 4,
			faults: []sim.Fault{
				fault(sim.Pause, 4, 9, 0), fault(sim.Split, 4, 8.9, 0), fault(sim.Split, 8.8, 15, 2, 3),
				fault(sim.Kill, 8.7, 9, 1),
			},
			pulls: map[int]float64{3: 6, 0: 11},
		},
		"a member that has exited is awaited": {
			nodes:  5,
			faults: []sim.Fault{fault(sim.Kill, 4, 4.5, 0, 1, 2, 3), fault(sim.Kill, 4, 8, 4)},
			pulls:  map[int]float64{4: 2, 1: 5},
		},
		"a silent seed is awaited at a first boot": {
			nodes: 3, seeds: 3,
			faults: []sim.Fault{fault(sim.Kill, 0, 5, 1, 2), fault(sim.Pause, 4, 12, 0)},
			pulls:  map[int]float64{0: 2, 2: 5},
		},
	})
}

func TestANodeThatLostTouchStartsNoSecondSite(t *testing.T) {
	tell(t, map[string]story{
		"a seed with an empty disk waits to be found": {
			nodes: 3, size: tiny, faults: []sim.Fault{fault(sim.Wipe, 4, 6.03, 0)}, pulls: map[int]float64{2: 2, 0: 6},
		},
		"a seed with an old disk waits to be found": {
			nodes: 3, size: tiny,
			faults: []sim.Fault{fault(sim.Kill, 0, 2, 1, 2), restored(1, 4, 6.03, 0)},
			pulls:  map[int]float64{2: 3, 0: 6},
		},
		"members look for a seed while their coordinator is paused": {
			nodes: 5, size: tiny,
			faults: []sim.Fault{fault(sim.Wipe, 4, 6, 0), fault(sim.Pause, 5.99, 9, 1)},
			pulls:  map[int]float64{4: 2, 0: 6},
		},
		"the successor of a seed that never began to lease waits to be found": {
			nodes: 3, seeds: 2, size: tiny,
			faults: []sim.Fault{fault(sim.Wipe, 4, 6.01, 0, 1), fault(sim.Leave, 6.02, 9, 0)},
			pulls:  map[int]float64{2: 2, 1: 6},
		},
		"one of two seeds is no quorum, although it has just heard the other": {
			nodes: 3, seeds: 2,
			faults: []sim.Fault{fault(sim.Wipe, 4, 6.01, 0, 1), fault(sim.Split, 6.02, 12, 0)},
			pulls:  map[int]float64{2: 2, 0: 6},
		},
		"a lone seed with an empty disk gives the other seeds time to restart": {
			nodes: 3, seeds: 3,
			faults: []sim.Fault{fault(sim.Wipe, 4, 5, 0), fault(sim.Kill, 4, 8, 1, 2)},
			pulls:  map[int]float64{2: 2, 0: 5},
		},
		"a seed that is cut off waits for the nodes that the operator expects": {
			nodes: 3, expect: 2,
			faults: []sim.Fault{fault(sim.Wipe, 4, 6, 0), fault(sim.Split, 5, 14, 0)},
			pulls:  map[int]float64{2: 2, 0: 6},
		},
		// The old roster lacks only machine 1, which machine 0 adds to it as a seed.
		"a presumed seed does not hide that a roster is old": {
			nodes: 3, seeds: 2,
			faults: []sim.Fault{
				fault(sim.Kill, 0, 2, 1), fault(sim.Pause, 5, 12, 1), restored(1, 5, 6, 0), fault(sim.Kill, 5, 6.1, 2),
			},
			pulls: map[int]float64{1: 3, 0: 6},
		},
		// Machine 1 starts during the pause, gives machine 0 up, and is cut off for a moment when it ends.
		"a coordinator that was paused for long waits to be found": {
			nodes: 2, seeds: 2, size: tiny,
			faults: []sim.Fault{fault(sim.Kill, 0, 5, 1), fault(sim.Pause, 4, 55, 0), fault(sim.Split, 3.9, 55.2, 0)},
			pulls:  map[int]float64{1: 6, 0: 55},
		},
		// The seed is away, and each side of a long split has declared the other dead.
		"the next coordinator goes on probing the dead": {
			nodes: 6,
			faults: []sim.Fault{
				fault(sim.Kill, 4, forGood, 0), fault(sim.Split, 10, 62, 4, 5), fault(sim.Kill, 55, forGood, 1, 4),
			},
			pulls: map[int]float64{2: 66, 5: 66},
		},
		"the dead are probed after a restart": {
			nodes: 6,
			faults: []sim.Fault{
				fault(sim.Kill, 4, forGood, 0), fault(sim.Split, 10, 62, 4, 5), fault(sim.Kill, 55, 56, 1, 2, 3, 4, 5),
			},
			pulls: map[int]float64{2: 66, 5: 66},
		},
	})
}

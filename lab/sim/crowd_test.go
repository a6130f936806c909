package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// Handshakes are as much dearer as the site is smaller, so a successor that had to greet every member would take as long as at 20,000.
func TestATakeoverCostsACrowdNoHandshakeForEachMember(t *testing.T) {
	t.Parallel()
	const nodes, askers = 1000, 20
	costs := sim.RealProcessors()
	costs.Handshake *= 20
	crowds := slices.DeleteFunc(sim.Crowds(nodes, costs), func(c sim.Crowd) bool { return c.Name != "settled" && c.Name != "coordinator-silent" })
	results := sim.RunAll(len(crowds), func(i int) sim.Scenario {
		s := crowds[i].Scenario
		s.BootSpread, s.Pulls = 20*time.Second, s.Pulls[:askers]
		for i := range s.Pulls {
			s.Pulls[i].At = 25 * time.Second
		}
		return s
	})
	settled, struck := results[0], results[1]
	if settled.Err != nil || struck.Err != nil {
		t.Fatal(settled.Err, struck.Err)
	}
	if settled.Sessions > nodes*11/10 || struck.Handshakes-settled.Handshakes > nodes || struck.OriginIdle > 2*time.Second {
		t.Errorf("in health: %+v; with the takeover: %+v", settled.Turmoil, struck.Turmoil)
	}
}

// In the first three, a side has none of the first in line. In the last, the few that its members know all have slow uplinks.
func TestAnySideOfASiteWithAbridgedRostersGathersAndGoesOn(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{211, 341, 456, 2752} {
		s := sim.DrawLoss(seed)
		s.Head = 4
		if r := sim.Run(s, nil); r.Err != nil {
			t.Errorf("seed %d: %v", seed, r.Err)
		}
	}
}

// The seeds have as long a queue of handshakes as in a site of 10,000.
func TestACrowdThatStartsAtOnceJoinsOnce(t *testing.T) {
	t.Parallel()
	const nodes = 1000
	costs := sim.RealProcessors()
	costs.Handshake, costs.Message = 10*costs.Handshake, 4*costs.Message
	crowds := sim.Crowds(nodes, costs)
	s := crowds[slices.IndexFunc(crowds, func(c sim.Crowd) bool { return c.Name == "cold-start" })].Scenario
	s.Pulls, s.Releases = s.Pulls[:10], [][]int64{{2 * sim.MiB}}
	const stewards = 2 * 24 // Each moves its session from its leader to the coordinator, and some are replaced as the line grows.
	if r := sim.Run(s, nil); r.Err != nil || r.Formed < 0 || r.Sessions > nodes+stewards {
		t.Errorf("%+v; error: %v", r.Turmoil, r.Err)
	}
}

func TestSurvivorsGatherThoughTheyJoinedSecondsAgo(t *testing.T) {
	wantNone(t, loseTheHeadAfterAMassJoin(t, 0, 2))
}

func TestSurvivorsGatherThoughTheyJoinedAMomentAgo(t *testing.T) {
	knownissue.Expect(t, inAnySeed(func(seed uint64) error { return loseTheHeadAfterAMassJoin(t, seed, 0.2) }))
}

// loseTheHeadAfterAMassJoin has 55 machines join five, and the first 38 in line vanish so many seconds later.
func loseTheHeadAfterAMassJoin(t *testing.T, seed uint64, after float64) (bug error) {
	t.Helper()
	const founders, lost = 5, 38
	st := story{nodes: 60, size: tiny, pulls: map[int]float64{}}
	st.faults = []sim.Fault{{Kind: sim.Destroy, Delay: seconds(5 + after), For: sim.Forever}}
	for node := range lost {
		st.faults[0].Victims = append(st.faults[0].Victims, node)
	}
	for node := founders; node < st.nodes; node++ {
		st.pulls[node] = 5
	}
	s := st.scenario(seed)
	s.Head, s.Sites[0].Spares, s.GiveUpAfter = 4, st.nodes-founders, 30*time.Second
	r := sim.Run(s, nil)
	if r.Err != nil && !strings.Contains(r.Err.Error(), "no agreement") {
		t.Fatal(r.Err)
	}
	return r.Err
}

package sim_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// askingThroughCuts draws a site whose machines keep asking for a release that all of them remember, while they lose
// touch with each other. The hub is well, though in some sites a few machines have no route to it.
func askingThroughCuts(seed uint64) sim.Scenario {
	r := rand.New(rand.NewPCG(seed, 0))
	nodes := 3 + r.IntN(6)
	st := story{nodes: nodes, size: tiny}
	for range 1 + r.IntN(4) {
		kinds := []sim.Kind{sim.Split, sim.Mute, sim.Deafen, sim.Sever, sim.Pause}
		from := 8 + 20*r.Float64()
		st.faults = append(st.faults, fault(kinds[r.IntN(len(kinds))], from, from+12*r.Float64(), r.Perm(nodes)[:1+r.IntN(nodes-1)]...))
	}
	s := st.scenario(seed)
	s.Ordered = false
	s.Sites[0].HubDelay = time.Duration(10+r.IntN(600)) * time.Millisecond
	if r.IntN(2) == 0 {
		s.Sites[0].Gateways = 1 + r.IntN(nodes-1)
	}
	for node := range nodes {
		for at := 1.0; at < 45; at += 2 + 12*r.Float64() {
			s.Pulls = append(s.Pulls, sim.Pull{Node: node, At: seconds(at)})
		}
	}
	return s
}

func TestACutInTheSiteIsNoOutageOfTheHub(t *testing.T) {
	for seed, r := range sim.RunAll(scaled(800), func(i int) sim.Scenario { return askingThroughCuts(uint64(i)) }) {
		if r.Err != nil {
			t.Errorf("%v\n%s", r.Err, askingThroughCuts(uint64(seed)))
		}
	}
}

// The machine asks again after its split wait, when it may use the origin by itself.
func TestAMachineThatReachesNothingGivesNoPrivateRelease(t *testing.T) {
	s := story{
		nodes: 5, size: tiny, pulls: map[int]float64{4: 2},
		faults: []sim.Fault{fault(sim.Split, 5, 90, 4), fault(sim.CutFromHub, 5, 90, 4)},
	}.scenario(0)
	s.Operator = false
	s.Private, s.Pulls = true, append(s.Pulls, sim.Pull{Node: 4, At: seconds(60)})
	if r := sim.Run(s, nil); r.Err != nil {
		t.Error(r.Err)
	}
}

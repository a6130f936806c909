package sim_test

import (
	"fmt"
	"testing"

	"github.com/kettle-swarm/kettle/lab/sim"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// Any schedule shows it in which the other site lends a part of the file.
func TestALenderWithAWrongMirrorCostsNoCopy(t *testing.T) {
	knownissue.Expect(t, inAnySeed(func(seed uint64) error {
		s := twoSites(1, sim.Fault{Kind: sim.WrongBytes, Site: 1, For: sim.Forever})
		s.Seed = seed
		s.Pulls = []sim.Pull{{Node: 2, At: seconds(5)}}
		r := sim.Run(s, nil)
		if r.Err != nil {
			t.Fatal(r.Err)
		}
		var bug error
		if r.OriginBytes > 32*sim.MiB*13/10 {
			bug = fmt.Errorf("a file of 32 MiB that one site wanted cost %d MiB", r.OriginBytes/sim.MiB)
		}
		return bug
	}))
}

func TestALenderWithAWrongMirrorIsLeftOutByTheNextCoordinatorToo(t *testing.T) {
	s := twoSites(1, sim.Fault{Kind: sim.WrongBytes, Site: 1, For: sim.Forever}, fault(sim.Leave, 80, 82, 0))
	s.Pulls = []sim.Pull{{Node: 2, At: seconds(5)}}
	first := sim.Run(s, nil)
	s.Releases = append(s.Releases, s.Releases[0])
	s.Pulls = append(s.Pulls, sim.Pull{Node: 2, Release: 1, At: seconds(100)})
	both := sim.Run(s, nil)
	if cost := both.OriginBytes - first.OriginBytes; first.Err != nil || both.Err != nil || cost > 32*sim.MiB*13/10 {
		t.Errorf("the second file of 32 MiB cost %d MiB; errors: %v, %v", cost/sim.MiB, first.Err, both.Err)
	}
}

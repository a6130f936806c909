package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// The files take 0.4 s at the rate between the sites. With a slot for each, their round trips take nearly 3 s.
func TestSmallFilesFromAnotherSiteShareTheirRoundTrips(t *testing.T) {
	s := sim.Cold(1, 4, 0, 16*sim.MiB, sim.Fault{Kind: sim.HubDown, Delay: 15 * time.Second, For: sim.Forever})
	s.Releases = [][]int64{slices.Repeat([]int64{16 << 10}, 250)}
	s.Sites = append(s.Sites, s.Sites[0])
	s.WANRate = 10 * sim.MiB
	for i := range s.Pulls {
		s.Pulls[i].Site = 1
	}
	s.Pulls = append(s.Pulls, sim.Pull{At: 14900 * time.Millisecond})
	wantWithin(t, s, 1500*time.Millisecond)
}

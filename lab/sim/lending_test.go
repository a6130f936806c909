package sim_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

// One origin link needs 40 s for the release, and five need 8 s.
func TestSitesThatAskMinutesApartAllBorrow(t *testing.T) {
	s := sim.Cold(1, 3, 160*sim.MiB, 4*sim.MiB)
	s.WANRate = 8 * sim.MiB
	first := s.Pulls
	for site := 1; site < 5; site++ {
		s.Sites = append(s.Sites, s.Sites[0])
		for _, p := range first {
			p.Site = site
			p.At += time.Duration(site) * 2 * time.Minute
			s.Pulls = append(s.Pulls, p)
		}
	}
	wantWithin(t, s, 12*time.Second)
}

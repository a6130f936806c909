package sim_test

import (
	"slices"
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

// twoSites returns pooling sites a and b, of three machines each, with machine 0 as the only seed. Nobody pulls yet.
func twoSites(files int, faults ...sim.Fault) sim.Scenario {
	s := sim.Cold(1, 3, 0, 4*sim.MiB, faults...)
	s.Releases = [][]int64{slices.Repeat([]int64{32 * sim.MiB}, files)}
	s.Ordered = true
	s.WANRate = 16 * sim.MiB
	s.Sites[0].Seeds = 1
	s.Sites = append(s.Sites, s.Sites[0])
	s.Pulls = nil
	return s
}

// Site b lends to site a. Then a loses its only seed, and b the coordinator that knew of a's other machines.
func TestALenderFindsABorrowerWhoseSeedsAreGone(t *testing.T) {
	lender := fault(sim.Kill, 22, 23, 0)
	lender.Site = 1
	s := twoSites(1, fault(sim.PowerOff, 20, 200, 0), lender)
	s.Pulls = []sim.Pull{{Node: 2, At: seconds(5)}, {Site: 1, Node: 2, At: seconds(40)}}
	wantWithin(t, s, 8*time.Second)
}

// The audit of the first spoiled file is the price of finding out. The hub then sends site a each later file once.
func TestALenderWithAWrongMirrorSpoilsOnlyOneRelease(t *testing.T) {
	s := twoSites(1, sim.Fault{Kind: sim.WrongBytes, Site: 1, For: sim.Forever})
	s.Pulls = []sim.Pull{{Node: 2, At: seconds(5)}}
	first := sim.Run(s, nil)
	s.Releases = append(s.Releases, s.Releases[0])
	s.Pulls = append(s.Pulls, sim.Pull{Node: 2, Release: 1, At: seconds(120)})
	both := sim.Run(s, nil)
	if second := both.OriginBytes - first.OriginBytes; both.Err != nil || second != 32*sim.MiB {
		t.Errorf("the second release of 32 MiB cost %d MiB; error: %v", second/sim.MiB, both.Err)
	}
}

// Without the precaution, the lender would go on spoiling files for as long as the first audit takes: 2.5 copies.
func TestALenderIsNotUsedWhileAFileThatItHadAShareInIsDoubted(t *testing.T) {
	s := twoSites(8, sim.Fault{Kind: sim.WrongBytes, Site: 1, For: sim.Forever})
	s.Pulls = []sim.Pull{{Node: 2, At: seconds(5)}}
	r := sim.Run(s, nil)
	if copies := float64(r.OriginBytes) / (8 * 32 * sim.MiB); r.Err != nil || copies > 2 {
		t.Errorf("the two sites took %.2f copies; error: %v", copies, r.Err)
	}
}

// Site b lends to site a, and then asks itself.
func TestALenderTakesBackWhatItLent(t *testing.T) {
	silent, restart := fault(sim.Pause, 97, 108, 2), fault(sim.Kill, 40, 42, 0, 1, 2)
	restart.Site = 1
	for name, faults := range map[string][]sim.Fault{
		"from a holder that is silent as it asks":       {silent},
		"and after all its own machines have restarted": {silent, restart},
	} {
		s := twoSites(1, faults...)
		s.Pulls = []sim.Pull{{Node: 2, At: seconds(5)}, {Site: 1, Node: 2, At: seconds(100)}}
		if r := sim.Run(s, nil); r.Err != nil || r.WorstRatio > 1.3 {
			t.Errorf("%s, it took %.2f copies; error: %v", name, r.WorstRatio, r.Err)
		}
	}
}

// A bit flips on its way to site a, whose pull is cancelled before the repair.
func TestALenderTakesBackItsPiecesFromASpoiltCopy(t *testing.T) {
	for _, cancel := range []float64{4.5, 5.5, 6.5} {
		s := twoSites(1, sim.Fault{Kind: sim.FlipBit, For: seconds(10)})
		s.Pulls = []sim.Pull{{Node: 2, At: seconds(5), Cancel: seconds(cancel)}, {Site: 1, Node: 2, At: seconds(100)}}
		if r := sim.Run(s, nil); r.Err != nil || r.WorstRatio > 1.3 {
			t.Errorf("cancelled after %.1f s, it took %.2f copies; error: %v", cancel, r.WorstRatio, r.Err)
		}
	}
}

// The bit flips on its way to the lender, so the wrong piece comes back to it.
func TestALenderRepairsAWrongPieceThatItTakesBack(t *testing.T) {
	for _, progress := range []float64{0, 0.3} {
		s := twoSites(1, sim.Fault{Kind: sim.FlipBit, Site: 1, Progress: progress, For: seconds(10)})
		s.Pulls = []sim.Pull{{Node: 2, At: seconds(5), Cancel: seconds(5.5)}, {Site: 1, Node: 2, At: seconds(100)}}
		wantWithin(t, s, 20*time.Second)
	}
}

// Site b lends to site a. Just as b asks, its coordinator freezes with three helpers, so their loans go unreported.
func TestANewCoordinatorKnowsWhatSilentHelpersHaveLent(t *testing.T) {
	frozen := fault(sim.Pause, 99, 130, 0, 6, 7, 8)
	frozen.Site = 1
	s := twoSites(1, frozen)
	s.Sites[0].Origin = sim.MiB / 8
	s.Sites[1].Nodes = 9
	s.WANRate = 2 * sim.MiB
	s.Pulls = []sim.Pull{{Node: 2, At: seconds(5)}, {Site: 1, Node: 2, At: seconds(100)}}
	if r := sim.Run(s, nil); r.Err != nil || r.WorstRatio > 1.3 {
		t.Errorf("it took %.2f copies; error: %v", r.WorstRatio, r.Err)
	}
}

func TestALenderKeepsLittleInMemoryAndFillsTheLinkBetweenSites(t *testing.T) {
	s := twoSites(1)
	s.Releases[0], s.WANRate = []int64{4 * sim.RealShard}, sim.RealOrigin
	for i := range s.Sites {
		s.Sites[i].Nodes, s.Sites[i].Link, s.Sites[i].Connection = 20, 10*sim.Gigabit, sim.Gigabit
	}
	s.Sites[0].Origin, s.Sites[1].Origin = sim.RealOrigin, 10*sim.Gigabit
	s.Pulls = []sim.Pull{{Node: 2, At: seconds(5)}}
	if r := sim.Run(s, nil); r.Err != nil || r.MostCached > 48*sim.MiB || r.Longest > seconds(41) {
		t.Errorf("a helper held %d MiB, and the pull took %v on a floor of 40 s; error: %v", r.MostCached/sim.MiB, r.Longest, r.Err)
	}
}

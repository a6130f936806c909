package sim

import (
	"testing"
	"time"
)

func TestGroupsThatWantOtherShardsEndWhenTheHoldersHaveSentOneCopy(t *testing.T) {
	for _, w := range contestedHolders(1) {
		s := w.Scenario
		if len(s.Releases) > 1 {
			continue
		}
		t.Run(w.Name, func(t *testing.T) {
			t.Parallel()
			site := s.Sites[0]
			size, ports := float64(len(s.Releases[0]))*float64(s.Releases[0][0]), float64(site.Holders)
			if len(s.Faults) > 0 { // The holder that is lost has sent for four seconds.
				size, ports = size-4*float64(site.Link), ports-1
			}
			floor := time.Duration(size / ports / float64(site.Link) * float64(time.Second))
			if f := Measure(s, nil); f.Err != nil || f.Longest > floor*115/100 {
				t.Errorf("the last group waited %v on a floor of %v; error: %v", f.Longest, floor, f.Err)
			}
		})
	}
}

func TestASmallReleaseTakesUnderTwoSecondsMoreBesideALargeOneInTheMesh(t *testing.T) {
	t.Parallel()
	for _, askers := range [][2]int{{0, 20}, {4, 7}, {23, 24}} {
		wantTarget(t, Workload{Scenario: lateSmall(1, askers[0], askers[1]), Target: Target{Ratio: 1.15, Slack: 2 * time.Second}})
	}
}

func TestASmallReleaseWhoseAskerIsSlowLeavesTheRestOfTheHoldersPortToALargeOne(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		s := groups(1, 1, 16*MiB, group{3, 8}, group{1, 1})
		s.Sites[0].Ports = map[int]int64{3: MiB}
		s.Pulls[3].At += delay
		if f := Measure(s, nil); f.Err != nil || f.Longest > 23*time.Second {
			t.Errorf("the holder sent 18 s of data in %v; error: %v", f.Longest, f.Err)
		}
	}
}

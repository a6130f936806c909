package membership_test

import (
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/membership"
)

func TestSpotMachinesCountAsLastingOnlyIfAllAreMarked(t *testing.T) {
	for spot, want := range map[int]int{0: 5, 3: 2, 5: 5} {
		var lasting []membership.Machine
		for _, n := range (fleet{size: 5, seeds: []int{4}, spot: upTo(0, spot)}).settled().nodes {
			lasting = append(lasting, n.Lasting()...)
		}
		if len(lasting) != want || !lasting[want-1].Seed || lasting[0].Seed {
			t.Errorf("with %d of 5 marked, the lasting machines are %v; want %d, of which the last is a seed", spot, lasting, want)
		}
	}
}

func TestASpotMachineCoordinatesOnlyWhileNoLastingOneCan(t *testing.T) {
	net := fleet{size: 6, seeds: []int{0}, spot: upTo(0, 4)}.settled()
	net.want(t, "though the only seed is spot", map[int]int{4: 6})
	net.stop(t, 0, 4)
	net.want(t, "after its goodbye", map[int]int{5: 5})
	net.stop(t, 0, 5)
	net.pass(settle)
	net.want(t, "after the goodbye of the last lasting machine", map[int]int{0: 4})
	net.start(5)
	net.pass(settle)
	net.want(t, "once that is back", map[int]int{5: 5})
	net.vanish(0, 1, 2, 3)
	net.pass(settle)
	net.want(t, "without any spot machine", map[int]int{5: 1})
}

func TestSpotMachinesFollowTheGroupThatTheyReach(t *testing.T) {
	net := fleet{size: 9, seeds: []int{6, 7, 8}, spot: upTo(0, 6)}.settled()
	net.split(0, 1, 2, 3, 4, 6)
	net.pass(settle)
	net.wantSite(t, "with most machines on the other side", 5, 7, 8)
	if net.nodes[6].Roster() == nil {
		t.Error("the lasting machine does not coordinate its side")
	}
}

func TestDrainedMachinesMayVanishOnceTheyAreRelieved(t *testing.T) {
	t.Parallel()
	for _, drained := range [][]int{upTo(0, 8), upTo(2, 10)} { // The first has the coordinator.
		net := fleet{size: 10, seeds: []int{4}}.settled()
		relieved := func(i int) bool {
			return slices.ContainsFunc(net.leaders(), func(r *membership.Roster) bool { return r.Relieved(r.Member(net.nodes[i].cfg.Self)) })
		}
		for _, i := range drained {
			if net.nodes[i].SetDrained(true); relieved(i) {
				t.Fatalf("node %d is relieved while it has a vote", i)
			}
		}
		for began := net.now; slices.ContainsFunc(drained, func(i int) bool { return !relieved(i) }); net.pass(tick) {
			if net.now.Sub(began) > settle {
				t.Fatal("some are never relieved")
			}
		}
		net.vanish(drained...)
		net.pass(settle)
		net.wantSite(t, "without the drained", slices.DeleteFunc(upTo(0, 10), func(i int) bool { return slices.Contains(drained, i) })...)
	}
}

func TestAMachineWhoseDrainIsUndoneVotesAgain(t *testing.T) {
	t.Parallel()
	net := fleet{size: 3, seeds: []int{0}}.settled()
	for _, drained := range []bool{true, false} {
		net.nodes[1].SetDrained(drained)
		net.nodes[2].SetDrained(drained)
		net.pass(settle)
	}
	net.vanish(0)
	net.pass(settle)
	net.wantSite(t, "without the third", 1, 2)
}

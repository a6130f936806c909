package membership_test

import (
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

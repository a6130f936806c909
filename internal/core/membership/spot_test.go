package membership_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/membership"
)

// settledWithSpot is like settled, but marks the first nodes in line as spot.
func settledWithSpot(size, spot int, seeds ...int) *network {
	net := boot(size, seeds...)
	for i, n := range net.nodes {
		n.cfg.SplitWait, n.cfg.Spot = membership.DefaultSplitWait, i < spot
		net.start(i)
	}
	net.pass(settle)
	return net
}

func TestSpotMachinesCountAsLastingOnlyIfAllAreMarked(t *testing.T) {
	for spot, want := range map[int]int{0: 5, 3: 2, 5: 5} {
		var lasting []membership.Machine
		for _, n := range settledWithSpot(5, spot, 4).nodes {
			lasting = append(lasting, n.Lasting()...)
		}
		if len(lasting) != want || !lasting[want-1].Seed || lasting[0].Seed {
			t.Errorf("with %d of 5 marked, the lasting machines are %v; want %d, of which the last is a seed", spot, lasting, want)
		}
	}
}

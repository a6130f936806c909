package membership_test

import (
	"math/rand/v2"
	"testing"
	"time"
)

// As when pods are restarted, and draw their addresses from one pool.
func TestNoMachineIsMissedOnceAllHaveTradedAddresses(t *testing.T) {
	t.Parallel()
	const size = 5
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		net := settled(size, 0)
		for _, n := range net.nodes {
			n.keeps = random.Uint64N(3)
		}
		net.pass(settle)
		if seed%2 == 0 {
			net.kill(upTo(0, size)...)
		} else {
			net.stop(t, 2, random.Perm(size)...)
		}
		random.Shuffle(size, func(i, j int) {
			a, b := net.nodes[i], net.nodes[j]
			a.disk, b.disk, a.keeps, b.keeps = b.disk, a.disk, b.keeps, a.keeps
		})
		for _, i := range random.Perm(size) {
			net.start(i)
			net.pass([]time.Duration{0, time.Second, settle}[seed/2%3])
		}
		net.pass(3 * settle)
		leaders := net.leaders()
		if len(leaders) != 1 {
			t.Fatalf("seed %d: %d coordinators may use the origin", seed, len(leaders))
		}
		for _, m := range leaders[0].Departed() {
			if m.Supplanted || m.Sole {
				t.Errorf("seed %d: the site misses %+v", seed, m)
			}
		}
	}
}

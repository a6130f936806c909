package swarm

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestImportsFromOneSupplierSpreadOverConnections(t *testing.T) {
	r := newRig(64, 0, 1)
	supplier := wiretest.Addr(2)
	const leases = 8
	for round := range 2 {
		for i := range leases {
			piece := round*leases + i
			id := wire.LeaseID(piece + 1)
			r.Import(wire.Lease{ID: id, Key: r.key, First: piece, Count: 1, From: supplier, Site: "b"})
		}
		links := r.linksTo(supplier, "b")
		if len(links) != leases/2 {
			t.Fatalf("in round %d, %d leases have %d connections", round, leases, len(links))
		}
		for _, n := range links {
			link := n.link.(*wiretest.Link)
			r.offerOn(link, r.run(0, 64))
			r.Flush()
			if got := r.answer(link, Stored); len(got) == 0 {
				t.Errorf("in round %d, one connection carried pieces %v", round, got)
			}
		}
		r.Flush()
	}
}

package swarm

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAHushedNodeServesAndAsksForNothing(t *testing.T) {
	r := newRig(200, 1, 1)
	supplier := r.meet(1, r.run(0, 200))
	r.Flush()
	if r.Hush(true); !supplier.Closed || r.Asking() {
		t.Error("the link that owed pieces is still open")
	}

	next := r.meet(2, r.run(1, 200))
	r.Receive(next, &wire.Request{ID: 1, Key: r.key})
	r.Flush()
	if r.Asking() || r.starved() || !r.Behind() || len(r.uploaded) != 1 {
		t.Errorf("asking: %v; starved: %v; behind: %v; %d uploads", r.Asking(), r.starved(), r.Behind(), len(r.uploaded))
	}

	r.Hush(false)
	if r.Flush(); len(wiretest.Take[wire.Request](next)) == 0 {
		t.Error("it did not resume")
	}
}

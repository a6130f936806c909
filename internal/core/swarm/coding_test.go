package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestInsideASiteOnlyANodeThatMayHaveABaseAsksForCodedPieces(t *testing.T) {
	for _, hasBase := range []bool{false, true} {
		r := newRig(64, 0, 1)
		r.Want(r.key, wire.Want{Release: 1, HasBase: hasBase})
		r.meet(1, r.run(0, 64))
		r.Flush()
		if (r.accepted > 0) != hasBase {
			t.Errorf("with a base (%v), it accepted coded pieces %d times", hasBase, r.accepted)
		}
	}
}

func TestAStalledImportIsTakenFromANeighbourThatHasThePiece(t *testing.T) {
	r := newRig(64, 63, 1)
	r.Import(wire.Lease{ID: 1, Key: r.key, First: 63, Count: 1, From: wiretest.Addr(9), Site: "b"})
	supplier := r.neighbours[0].link.(*wiretest.Link)
	r.offerOn(supplier, r.run(0, 64))
	r.Flush()
	if len(wiretest.Take[wire.Request](supplier)) != 1 {
		t.Fatal("the piece was not asked of the other site")
	}
	neighbour := r.meet(1, r.run(0, 64))
	r.pass(200*time.Millisecond, nil)
	if got := r.answer(neighbour, Stored); !slices.Equal(got, []int{63}) {
		t.Errorf("the neighbour was asked for %v", got)
	}
}

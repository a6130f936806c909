package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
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

func TestAnEstimateFromDeltasDoesNotOutliveTheirRelease(t *testing.T) {
	for _, saved := range []int64{0, manifest.MinPieceLength * 99 / 100} {
		r := newRig(64, 0, 1)
		link := r.meet(1, r.run(0, 64))
		r.pass(10*time.Second, func() {
			if r.Held(r.key).Count() == 32 && r.Rates().Down == 0 {
				t.Fatal("the link has no estimate half way")
			}
			r.Wake(r.now.Add(time.Millisecond))
			for _, m := range link.Sent {
				if request, ok := m.(*wire.Request); ok {
					r.Saved(link, request.ID, Saving{Bytes: saved})
				}
			}
			r.answer(link, Stored)
		})
		acks := wiretest.Take[wire.Ack](link)
		if told := slices.ContainsFunc(acks, func(a *wire.Ack) bool { return a.Shrank }); told != (saved > 0) {
			t.Errorf("with %d bytes saved, the sender was told that pieces shrank: %v", saved, told)
		}
		if rate := r.Rates().Down; (rate == 0) != (saved > 0) {
			t.Errorf("with %d bytes saved, the estimate is still %d", saved, rate)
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

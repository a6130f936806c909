package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestCodedPiecesAreAcceptedEvenIfNoStoredFileLooksLikeABase(t *testing.T) {
	r := newRig(64, 0, 1)
	r.Want(r.key, wire.Want{Release: 1})
	r.meet(1, r.run(0, 64))
	if r.Flush(); r.accepted == 0 {
		t.Error("the host was not asked to accept coded pieces")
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

package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestEachPieceIsAskedForOnceAndPassedOn(t *testing.T) {
	r := newRig(40, 5, 1)
	left, right, empty := r.meet(1, r.run(0, 30)), r.meet(2, r.run(10, 40)), r.meet(3, r.run(0, 0))
	var got, told []int
	r.pass(time.Minute, func() { got = slices.Concat(got, r.answer(left, Stored), r.answer(right, Stored)) })
	for _, have := range wiretest.Take[wire.Have](empty) {
		told = append(told, have.Pieces...)
	}
	slices.Sort(got)
	slices.Sort(told)
	if len(got) != 35 || !r.Held(r.key).All() || !slices.Equal(got, told) {
		t.Errorf("asked for %v, and told the neighbour with nothing of %v", got, told)
	}
}

func TestTheLastPieceIsAskedOfAnotherWhenTheFirstStalls(t *testing.T) {
	r := newRig(4, 3, 1)
	stalled := r.meet(1, r.run(0, 4))
	r.Flush()
	first := wiretest.Take[wire.Request](stalled)
	other := r.meet(2, r.run(0, 4))
	r.pass(5*time.Second, func() { r.answer(other, Stored) })
	cancels := wiretest.Take[wire.Cancel](stalled)
	if !r.Held(r.key).All() || len(cancels) != 1 || cancels[0].ID != first[0].ID {
		t.Errorf("holds %v, and cancelled %v of %v", r.Held(r.key), cancels, first)
	}
}

func TestASlowNeighbourIsKeptWhileBytesArrive(t *testing.T) {
	r := newRig(4, 0, 1)
	slow := r.meet(1, r.run(0, 4))
	if r.pass(10*deadAfter, func() { slow.Bytes++ }); slow.Closed || r.starved() {
		t.Error("a neighbour that makes progress was given up")
	}
	if r.pass(deadAfter, nil); !slow.Closed || !r.starved() || len(r.Banned()) > 0 {
		t.Error("a neighbour that has stopped must be dropped, and not banned")
	}
}

func TestALoneHolderSendsEachPieceBeforeItRepeatsAny(t *testing.T) {
	const pieces = 8
	r := newRig(pieces, pieces, 1)
	for n := range pieces {
		link := r.meet(n, r.run(0, 0))
		r.Receive(link, &wire.Request{Key: r.key, Index: 3, OrAny: true})
		link.Unsent = 0
	}
	if slices.Sort(r.uploaded); !slices.Equal(r.uploaded, []int{0, 1, 2, 3, 4, 5, 6, 7}) {
		t.Errorf("sent %v", r.uploaded)
	}
}

func TestOnlyHeldPiecesAreServedOrChecked(t *testing.T) {
	r := newRig(4, 2, 1)
	link := r.meet(1, r.run(0, 0))
	for piece := range 4 {
		r.Receive(link, &wire.Request{Key: r.key, Index: piece})
		r.Receive(link, &wire.Complaint{Key: r.key, Index: piece})
	}
	held := []int{0, 1}
	if !slices.Equal(r.uploaded, held) || !slices.Equal(r.rechecks, held) || len(wiretest.Take[wire.Refuse](link)) != 2 {
		t.Errorf("sent %v, checked %v", r.uploaded, r.rechecks)
	}
}

func TestWrongPieces(t *testing.T) {
	r := newRig(3, 0, 1)
	link := r.meet(1, r.run(0, 3))
	spoil := func() { r.answer(link, Wrong) }
	r.pass(time.Second, spoil)
	if len(wiretest.Take[wire.Complaint](link)) != 3 || link.Closed {
		t.Error("a sender must be told of each wrong piece, and have time to check its disk")
	}
	if !r.starved() {
		t.Error("with nothing left to ask for, the node does not call for help")
	}
	r.pass(time.Minute, func() { r.offerOn(link, r.run(0, 3)); spoil() })
	if !link.Closed || !r.meet(1, r.run(0, 3)).Closed || !slices.Contains(r.Banned(), link.Peer()) {
		t.Error("a sender that goes on is not banned")
	}
	if r.pass(time.Hour, nil); r.meet(1, r.run(0, 3)).Closed {
		t.Error("it is never forgiven")
	}
}

func TestAHolderThatGivesNothingIsAliveUntilDeadAfter(t *testing.T) {
	r, holder := newRig(4, 0, 1), wiretest.Addr(1)
	rescue := func() { r.Meet(&wire.Introduce{Key: r.key, Peers: []wire.Addr{holder}, Rescue: true}) }
	r.pass(deadAfter*3/4, rescue)
	r.Fetched(r.key, 0) // The file moves, so the count starts again.
	r.pass(deadAfter*3/4, rescue)
	r.pass(10*deadAfter, nil) // Nobody says that it is there.
	if rescue(); len(r.Banned()) > 0 {
		t.Fatal("banned too soon")
	}
	if r.pass(deadAfter/2, rescue); len(r.Banned()) != 1 {
		t.Error("never banned")
	}
}

func TestAHolderThatWasCutOffIsCountedOnAgain(t *testing.T) {
	r, holder := newRig(4, 0, 1), wiretest.Addr(1)
	r.pass(2*deadAfter, func() {
		if len(r.Banned()) == 0 { // The coordinator introduces nobody who is accused.
			r.Meet(&wire.Introduce{Key: r.key, Peers: []wire.Addr{holder}, Rescue: true})
		}
	})
	link := r.To(holder)
	if len(r.Banned()) != 1 || link.Closed {
		t.Fatal("the holder must be accused, and still be dialled")
	}
	r.offerOn(link, r.run(0, 4))
	if r.Flush(); len(r.Banned()) != 1 {
		t.Error("an offer alone cleared it")
	}
	if r.answer(link, Stored); len(r.Banned()) != 0 {
		t.Error("a piece did not clear it")
	}
}

func TestRotInSeveralFilesIsNoCrime(t *testing.T) {
	r := newRig(4, 0, 1)
	link := r.meet(1, r.run(0, 4))
	for n := range 2 * maxFilesWithStrikes {
		r.Arrived(link, &wire.Piece{Key: wiretest.Key(n, 4)}, Wrong)
		if r.pass(strikePause, func() { link.Bytes++ }); link.Closed != (n >= maxFilesWithStrikes) {
			t.Fatalf("after a wrong piece in each of %d files, banned is %v", n+1, link.Closed)
		}
	}
}

func TestRepairTakesPiecesOnlyFromItsGuide(t *testing.T) {
	r := newRig(4, 4, 1)
	r.Load(r.key, wire.Doubted, r.run(0, 4))
	unsealed, sealed := r.meet(1, r.run(0, 3)), r.meet(2, r.run(0, 4))
	layer := &wire.Layer{Key: r.key, Hashes: make([]manifest.Hash, 4)}
	if r.Receive(unsealed, layer); r.adopted != 0 || len(wiretest.Take[wire.Layer](sealed)) != 1 {
		t.Fatal("the layer must be asked of the sealed neighbour, and taken from no other")
	}
	r.Receive(sealed, layer)
	other := r.meet(3, r.run(0, 4))
	r.Load(r.key, wire.Partial, r.run(2, 4))
	var got []int
	r.pass(5*time.Second, func() { got = append(got, r.answer(sealed, Stored)...) })
	if r.adopted != 1 || len(got) != 2 || len(wiretest.Take[wire.Request](unsealed))+len(wiretest.Take[wire.Request](other)) > 0 {
		t.Errorf("adopted %d layers, and got %v from the guide", r.adopted, got)
	}
}

// Across a cut the guide's offer may arrive though the request does not, and TCP
// leaves such a link silent long after the cut has healed.
func TestALinkThatOwesALayerIsDroppedBeforeItsPeerIsSuspected(t *testing.T) {
	for _, answers := range []bool{false, true} {
		r := newRig(4, 4, 1)
		r.Load(r.key, wire.Doubted, r.run(0, 4))
		guide := r.meet(1, r.run(0, 4))
		if answers {
			r.Receive(guide, &wire.Layer{Key: r.key, Hashes: make([]manifest.Hash, 4)})
		}
		r.pass(2*deadAfter, nil)
		if guide.Closed == answers || r.starved() == answers || len(r.Banned()) > 0 {
			t.Errorf("answers %v: closed %v, starved %v, banned %v", answers, guide.Closed, r.starved(), r.Banned())
		}
	}
}

func TestAGuideInAnotherSiteIsNotBannedForACut(t *testing.T) {
	r := newRig(4, 4, 1)
	r.Load(r.key, wire.Doubted, r.run(0, 4))
	guide := &wiretest.Link{Closed: true}
	r.pass(3*deadAfter, func() {
		if guide.Closed { // Its offers arrive, and the requests for its layer do not.
			r.Import(wire.Lease{ID: wire.LeaseID(len(r.Links) + 1), Key: r.key, Count: 4, Audit: true, From: wiretest.Addr(99), Site: "b"})
			guide = r.Links[len(r.Links)-1]
			r.offerOn(guide, r.run(0, 4))
		}
	})
	if banned := r.Banned(); len(banned) > 0 {
		t.Errorf("%v is banned", banned)
	}
}

func TestSquattersCannotLockANeighbourOut(t *testing.T) {
	r := newRig(4, 4, 1)
	for n := range 1000 {
		r.meet(n, r.run(0, 0))
	}
	if r.pass(time.Minute, nil); r.Neighbours() > maxNeighbours || r.meet(1000, r.run(0, 0)).Closed {
		t.Errorf("with %d neighbours that ask for nothing, a new one is turned away", r.Neighbours())
	}
}

func TestAnotherSiteIsNotAskedWithoutALease(t *testing.T) {
	r := newRig(8, 0, 1)
	visitor := wiretest.NewLink(wiretest.Addr(1), "b", wire.ForPieces)
	r.Receive(visitor, &wire.Bitfield{Key: r.key, Held: wire.Pack(r.run(0, 7)), Wants: true})
	r.Import(wire.Lease{ID: 1, Key: r.key, First: 2, Count: 3, From: wiretest.Addr(2), Site: "b"})
	supplier := r.To(wiretest.Addr(2))
	r.offerOn(supplier, r.run(0, 8))
	var got []int
	r.pass(5*time.Second, func() { got = slices.Concat(got, r.answer(supplier, Stored), r.answer(visitor, Stored)) })
	if !slices.Equal(got, []int{2, 3, 4}) {
		t.Errorf("took pieces %v from the other site, under a lease on 2 to 4", got)
	}
}

func TestAHolderThatIsCheckingItsFileIsNotCalledFaulty(t *testing.T) {
	for _, checking := range []bool{false, true} {
		r := newRig(4, 0, 1)
		link := r.meet(1, r.run(0, 4))
		r.pass(deadAfter+5*time.Second, func() {
			r.Meet(&wire.Introduce{Key: r.key, Peers: []wire.Addr{link.Peer()}, Rescue: true})
			for _, request := range wiretest.Take[wire.Request](link) {
				r.Receive(link, &wire.Refuse{ID: request.ID, Checking: checking})
			}
			r.offerOn(link, r.run(0, 4))
		})
		if faulty, silent := r.Charges(); len(faulty)+len(silent) != 1 || (len(silent) == 1) != checking {
			t.Errorf("that it is checking is %v; %v are called faulty, and %v out of reach", checking, faulty, silent)
		}
	}
}

func TestAHoldersSubstituteIsNotBrokenOffForAFasterRelay(t *testing.T) {
	r := newRig(100, 0, 1)
	holder := r.meet(1, r.run(0, 100))
	r.Flush()
	asked := wiretest.Take[wire.Request](holder)[0]
	relay := r.meet(2, r.run(asked.Index, asked.Index+1))
	r.neighbourOn(relay).rate = 1e9
	if r.pass(time.Second, func() { holder.Bytes += 1000 }); len(wiretest.Take[wire.Cancel](holder)) > 0 {
		t.Error("the request was cancelled, and the holder would count what it was sending as passed on")
	}
}

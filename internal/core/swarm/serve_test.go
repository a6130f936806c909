package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const testRate = 1 << 20

// crowd has so many empty neighbours ask a holder for a piece each, and returns their links.
func (r *rig) crowd(size int) (links []*wiretest.Link) {
	*r.up = uplink{neighbourhood: r.neighbourhood, rate: testRate, measured: r.now}
	for n := range size {
		link := r.meet(n, r.run(0, 0))
		r.Receive(link, &wire.Request{ID: 1, Key: r.key, Index: n})
		r.Flush()
		links = append(links, link)
	}
	return links
}

func TestAHolderServesAFewAndTellsTheRestToWait(t *testing.T) {
	r := newRig(100, 100, 1)
	links := r.crowd(50)
	if len(r.uploaded) != minSlots {
		t.Fatalf("%d uploads began, want %v", len(r.uploaded), minSlots)
	}
	for _, link := range links[minSlots:] {
		busy := wiretest.Take[wire.Busy](link)
		if len(busy) != 1 {
			t.Fatalf("a neighbour that found no room was told %v", busy)
		}
	}
}

func TestAFreeSlotGoesToTheLongestWait(t *testing.T) {
	r := newRig(100, 100, 1)
	links := r.crowd(minSlots + 2)
	first, second := links[minSlots], links[minSlots+1]
	r.Wake(r.now.Add(100 * time.Millisecond))
	links[0].Unsent = 0
	r.Receive(links[0], &wire.Request{ID: 2, Key: r.key, Index: 50})
	r.Flush()
	if len(wiretest.Take[wire.Busy](links[0])) != 1 {
		t.Error("a neighbour that had just been served jumped the line")
	}
	if len(wiretest.Take[wire.Ready](first)) != 1 || len(wiretest.Take[wire.Ready](second)) != 0 {
		t.Fatal("the slot was not offered to the first in line alone")
	}
	r.Receive(first, &wire.Pass{})
	if r.Flush(); len(wiretest.Take[wire.Ready](second)) != 1 {
		t.Error("a slot that was passed up did not go to the next in line")
	}
}

func TestOnePieceIsSentToFewNeighboursAtOnce(t *testing.T) {
	for name, free := range map[string]func(*rig, *wiretest.Link){
		"one has it":      func(_ *rig, link *wiretest.Link) { link.Unsent = 0 },
		"all have frozen": func(r *rig, _ *wiretest.Link) { r.pass(time.Second, nil) },
	} {
		r := newRig(100, 100, 1)
		links := r.crowd(0)
		for n := range slotsPerPiece + 1 {
			links = append(links, r.meet(n, r.run(1, 100)))
			r.Receive(links[n], &wire.Request{ID: 1, Key: r.key})
			r.Flush()
		}
		last := links[slotsPerPiece]
		r.Receive(r.meet(50, r.run(0, 0)), &wire.Request{ID: 1, Key: r.key, Index: 7})
		if r.Flush(); !slices.Equal(r.uploaded, []int{0, 0, 0, 7}) || len(wiretest.Take[wire.Ready](last)) > 0 {
			t.Fatalf("want three uploads of one piece, one of another, and no invitation; these began: %v", r.uploaded)
		}
		free(r, links[0])
		if r.Flush(); len(wiretest.Take[wire.Ready](last)) != 1 {
			t.Errorf("%s, and the next is not invited", name)
		}
	}
}

func TestFrozenNeighboursDoNotKeepTheSlots(t *testing.T) {
	r := newRig(100, 100, 1)
	waiting := r.crowd(minSlots + 1)[minSlots]
	if r.pass(time.Second, nil); len(wiretest.Take[wire.Ready](waiting)) != 1 {
		t.Error("after a second in which no upload moved, the one neighbour in line has not been invited")
	}
}

func TestAnotherSiteIsNeverToldBusy(t *testing.T) {
	r := newRig(100, 100, 1)
	r.crowd(minSlots)
	visitor := wiretest.NewLink(wiretest.Addr(99), "b", wire.ForPieces)
	r.offerOn(visitor, r.run(0, 0))
	if r.Receive(visitor, &wire.Request{ID: 1, Key: r.key, Index: 99}); !slices.Contains(r.uploaded, 99) {
		t.Errorf("a request under a lease was not served: %v", r.uploaded)
	}
}

func TestALargeReleaseIsSentToMoreNeighboursAtOnce(t *testing.T) {
	r := newRig(1024, 1024, 1)
	r.meet(99, r.run(0, 0))
	r.Tick()
	if r.crowd(50); len(r.uploaded) != 16 {
		t.Errorf("%d uploads of 1,024 pieces began, want 16", len(r.uploaded))
	}
}

func TestTheFirstPiecesOfAReleaseAreSentToFewNeighboursAtOnce(t *testing.T) {
	r := newRig(1024, 4, 1)
	r.meet(99, r.run(0, 0))
	r.Tick()
	if r.crowd(4); len(r.uploaded) != 3 {
		t.Errorf("%d uploads of 4 held pieces began, want 3", len(r.uploaded))
	}
}

// manyLinks has one peer ask for a piece on each of many links, and returns those.
func (r *rig) manyLinks(peer int, verdict wire.Uplink) (links []*wiretest.Link) {
	for piece := range 3 * minSlots {
		link := r.meet(peer, r.run(0, 0))
		r.Receive(link, &verdict)
		r.Receive(link, &wire.Request{ID: 1, Key: r.key, Index: 50 + piece})
		links = append(links, link)
	}
	return links
}

func TestOnePeersLinksDoNotHoldEverySlot(t *testing.T) {
	r := newRig(100, 100, 1)
	r.crowd(0)
	r.manyLinks(99, wire.Uplink{Proven: true})
	before := len(r.uploaded)
	if r.crowd(2); len(r.uploaded) != before+2 {
		t.Errorf("beside %d uploads to one peer, %d of 2 others were served", before, len(r.uploaded)-before)
	}
}

func TestAnUnprovenPeerGetsScarcePiecesOnOneLink(t *testing.T) {
	for verdict, want := range map[wire.Uplink]int{{}: 1, {Proven: true}: 3 * minSlots} {
		r := newRig(100, 100, 1)
		r.crowd(1)
		if r.manyLinks(99, verdict); len(r.uploaded)-1 != want {
			t.Errorf("a peer with %+v is served on %d links, want %d", verdict, len(r.uploaded)-1, want)
		}
	}
}

func TestASlowNeighbourDoesNotSlipInBetweenTwoPieces(t *testing.T) {
	r := newRig(100, 100, 1)
	r.crowd(1)[0].Unsent = 0
	weak := r.meet(99, r.run(0, 0))
	r.Receive(weak, &wire.Uplink{Slow: true})
	if r.Receive(weak, &wire.Request{ID: 1, Key: r.key, Index: 50}); len(r.uploaded) != 1 {
		t.Errorf("it was served: %v", r.uploaded)
	}
}

func TestTheOnlyHolderIsNotAskedForWhatOthersHave(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(1024, 1, seed) // A node that starts with some pieces fills the file in order.
		other := r.meet(1, r.run(0, 512))
		holder := r.meet(2, r.run(0, 1024))
		r.Flush()
		if asked := wiretest.Take[wire.Request](holder); len(asked) != 1 || asked[0].Index < 512 || other.Closed {
			t.Fatalf("the holder was asked for %+v", asked[0])
		}
	}
}

func TestScarcePiecesGoToANeighbourThatCanPassThemOn(t *testing.T) {
	r := newRig(100, 100, 1)
	links := r.crowd(minSlots + 2)
	weak, good := links[minSlots], links[minSlots+1]
	r.Receive(weak, &wire.Uplink{Slow: true})
	r.Tick()
	links[0].Unsent = 0
	if r.Flush(); len(wiretest.Take[wire.Ready](weak)) != 0 || len(wiretest.Take[wire.Ready](good)) != 1 {
		t.Error("pieces that nobody else has were offered to the weak uploader, because it asked first")
	}
}

func TestABusyHolderIsWaitedForAndNeverSuspected(t *testing.T) {
	r := newRig(4, 0, 1)
	holder := r.meet(1, r.run(0, 4))
	asked := 0
	r.pass(3*deadAfter, func() {
		r.Meet(&wire.Introduce{Key: r.key, Peers: []wire.Addr{holder.Peer()}, Rescue: true})
		r.offerOn(holder, r.run(0, 4))
		for _, request := range wiretest.Take[wire.Request](holder) {
			asked++
			r.Receive(holder, &wire.Busy{ID: request.ID})
		}
	})
	if holder.Closed || slices.Contains(r.Banned(), holder.Peer()) || asked > int(3*deadAfter/time.Second) {
		t.Errorf("closed %v, accused %v, asked %d times", holder.Closed, r.Banned(), asked)
	}
	r.Receive(holder, &wire.Ready{})
	if r.Flush(); len(wiretest.Take[wire.Request](holder)) != 1 {
		t.Error("an invitation was not taken up")
	}
}

func TestAHolderThatIsBusyWithOneFileIsNotSuspectedOverAnother(t *testing.T) {
	r, other := newRig(4, 0, 1), wiretest.Key(2, 1)
	r.Add(other)
	r.Want(other, wire.Want{Release: 1})
	r.Load(other, wire.Partial, wiretest.Run(other, 0, 0))
	holder := r.meet(1, r.run(0, 4))
	r.Receive(holder, &wire.Bitfield{Key: other, Held: wire.Pack(wiretest.Run(other, 0, 1)), Sealed: true})
	r.pass(2*deadAfter, func() {
		r.Meet(&wire.Introduce{Key: other, Peers: []wire.Addr{holder.Peer()}, Rescue: true})
		if len(r.Banned()) > 0 {
			t.Fatal("it was accused")
		}
		for _, request := range wiretest.Take[wire.Request](holder) {
			r.Receive(holder, &wire.Busy{ID: request.ID})
		}
		r.Receive(holder, &wire.Ready{Key: r.key})
	})
}

func TestALateTransferIsResumedElsewhere(t *testing.T) {
	r := newRig(4, 3, 1)
	r.meet(1, r.run(0, 4))
	r.Flush()
	r.begun = map[int]int64{3: 3 * manifest.BlockLength}
	other := r.meet(2, r.run(0, 4))
	r.pass(1500*time.Millisecond, nil)
	if asked := wiretest.Take[wire.Request](other); len(asked) != 1 || asked[0].Offset != 3*manifest.BlockLength {
		t.Errorf("the second neighbour was asked for %v", asked)
	}
}

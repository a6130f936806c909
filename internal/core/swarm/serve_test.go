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
	r.up = capacity{rate: testRate, sampled: r.now}
	for n := range size {
		link := r.meet(n, r.run(0, 0))
		r.Receive(link, &wire.Request{ID: 1, Key: r.key, Index: n, Paced: true, Suppliers: 8})
		r.Flush()
		links = append(links, link)
	}
	return links
}

func TestAHolderServesAFewAndTellsTheRestWhoHasPieces(t *testing.T) {
	r := newRig(100, 100, 1)
	links := r.crowd(50)
	if len(r.uploaded) != uploadSlots {
		t.Fatalf("%d uploads began, want %v", len(r.uploaded), uploadSlots)
	}
	for _, link := range links[uploadSlots:] {
		busy := wiretest.Take[wire.Busy](link)
		if len(busy) != 1 || !slices.Contains(busy[0].Peers, links[uploadSlots-1].Peer()) {
			t.Fatalf("a neighbour that found no room was told %v", busy)
		}
	}
}

func TestAFreeSlotGoesToTheLongestWait(t *testing.T) {
	r := newRig(100, 100, 1)
	links := r.crowd(uploadSlots + 2)
	first, second := links[uploadSlots], links[uploadSlots+1]
	r.Wake(r.now.Add(100 * time.Millisecond))
	r.Receive(links[0], &wire.Ack{Bytes: manifest.MinPieceLength, Ended: 1})
	r.Receive(links[0], &wire.Request{ID: 2, Key: r.key, Index: 50, Paced: true})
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

func TestANeighbourThatIsFarBehindGetsItsTurnSooner(t *testing.T) {
	r := newRig(100, 100, 1)
	links := r.crowd(uploadSlots + 2)
	nearlyDone, behind := links[uploadSlots], links[uploadSlots+1]
	r.offerOn(nearlyDone, r.run(0, 99))
	r.pass(100*time.Millisecond, nil)
	r.files[r.key].unsent.ClearAll()
	r.Receive(links[0], &wire.Ack{Bytes: manifest.MinPieceLength, Ended: 1})
	if r.Flush(); len(wiretest.Take[wire.Ready](behind)) != 1 || len(wiretest.Take[wire.Ready](nearlyDone)) != 0 {
		t.Error("the slot went to the neighbour that lacks one piece, and not to the one that lacks all")
	}
}

func TestFrozenNeighboursDoNotKeepTheSlots(t *testing.T) {
	r := newRig(100, 100, 1)
	waiting := r.crowd(uploadSlots + 1)[uploadSlots]
	if r.pass(time.Second, nil); len(wiretest.Take[wire.Ready](waiting)) != 1 {
		t.Error("after a second in which no upload moved, the one neighbour in line has not been invited")
	}
}

func TestAnOlderNodeIsNeverToldBusy(t *testing.T) {
	r := newRig(100, 100, 1)
	r.crowd(uploadSlots)
	older := r.meet(99, r.run(0, 0))
	if r.Receive(older, &wire.Request{ID: 1, Key: r.key, Index: 99}); !slices.Contains(r.uploaded, 99) {
		t.Errorf("a request that takes no part in flow control was not served: %v", r.uploaded)
	}
}

func TestScarcePiecesGoToANeighbourThatCanPassThemOn(t *testing.T) {
	r := newRig(100, 100, 1)
	links := r.crowd(uploadSlots + 2)
	weak, good := links[uploadSlots], links[uploadSlots+1]
	for _, link := range links {
		r.Receive(link, &wire.LinkRates{Up: testRate})
	}
	r.Receive(weak, &wire.LinkRates{Up: testRate / 100})
	r.Tick()
	r.Receive(links[0], &wire.Ack{Bytes: manifest.MinPieceLength, Ended: 1})
	if r.Flush(); len(wiretest.Take[wire.Ready](weak)) != 0 || len(wiretest.Take[wire.Ready](good)) != 1 {
		t.Error("pieces that nobody else has were offered to the weak uploader, because it asked first")
	}
}

func TestABusyHolderIsWaitedForAndNeverSuspected(t *testing.T) {
	r := newRig(4, 0, 1)
	holder, referred := r.meet(1, r.run(0, 4)), wiretest.Addr(2)
	asked := 0
	r.pass(3*deadAfter, func() {
		r.Meet(&wire.Introduce{Key: r.key, Peers: []wire.Addr{holder.Peer()}, Rescue: true})
		r.offerOn(holder, r.run(0, 4))
		for _, request := range wiretest.Take[wire.Request](holder) {
			asked++
			r.Receive(holder, &wire.Busy{ID: request.ID, Peers: []wire.Addr{referred}})
		}
	})
	if holder.Closed || slices.Contains(r.Banned(), holder.Peer()) || asked > int(3*deadAfter/time.Second) {
		t.Errorf("closed %v, accused %v, asked %d times", holder.Closed, r.Banned(), asked)
	}
	if r.To(referred) == nil {
		t.Error("the node that the holder named was not dialled")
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

func TestOnlyACrowdLowersTheEstimateOfALink(t *testing.T) {
	for peers, falls := range map[int]bool{1: false, 4: true} {
		now := time.Unix(1e9, 0)
		c := capacity{rate: 100 * testRate, sampled: now, load: load{open: true, crowded: peers > 2}}
		for range 10 {
			now = now.Add(time.Second)
			c.elapse(time.Second)
			c.bytes += testRate
			c.update(now)
		}
		if fell := c.rate < 2*testRate; fell != falls {
			t.Errorf("after ten slow seconds with %d peers, the estimate is %.0f", peers, c.rate)
		}
	}
}

// After a cut, a node's estimates of its own link can be far too low.
func TestANodeThatLooksSlowServesOnceNobodySuppliesIt(t *testing.T) {
	r := newRig(4, 3, 1)
	r.up = capacity{rate: testRate / 100, sampled: r.now}
	r.down = capacity{rate: 1000, sampled: r.now}
	r.files[r.key].unsent.ClearAll()
	link := r.meet(1, r.run(0, 0))
	r.Receive(link, &wire.LinkRates{Up: testRate})
	link.Bytes++
	r.Tick()
	if r.Receive(link, &wire.Request{ID: 1, Key: r.key, Paced: true}); len(wiretest.Take[wire.Busy](link)) != 1 {
		t.Fatal("a slow node that is being supplied took on an upload")
	}
	if r.pass(deadAfter/4, nil); len(wiretest.Take[wire.Ready](link)) != 1 {
		t.Error("it goes on sparing its uplink, although it may have the only copy")
	}
}

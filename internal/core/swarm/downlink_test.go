package swarm

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestConnectionsAreAddedOnlyAsFarAsTheLinkCanUseThem(t *testing.T) {
	for rate, want := range map[float64]int{125e6: 1, 400e6: 3, 12.5e9: 1 + maxNewConnections} {
		r := newRig(1000, 0, 1)
		r.meet(0, r.run(0, 1000))
		r.Flush()
		r.neighbours[0].rate = rate
		r.addConnections()
		if r.Neighbours() != want {
			t.Errorf("at %.0f bytes a second there are %d links, want %d", rate, r.Neighbours(), want)
		}
	}
}

func TestLinksThatLingerFromTheLastReleaseDoNotCountAsConnections(t *testing.T) {
	r := newRig(1000, 0, 1)
	r.meet(0, r.run(0, 1000))
	const idle = 5
	for n := range idle {
		r.Receive(r.meet(1+n, r.run(0, 0)), &wire.Decline{Key: r.key})
	}
	r.Flush()
	r.neighbours[0].rate = 400e6
	if r.addConnections(); r.Neighbours() != 3+idle {
		t.Errorf("there are %d links, of which %d are idle", r.Neighbours(), idle)
	}
}

func TestTheNextPieceIsRequestedBeforeTheLastEnds(t *testing.T) {
	r := newRig(100, 0, 1)
	link := r.meet(0, r.run(0, 100))
	r.Flush()
	r.neighbours[0].rate = testRate
	if r.Flush(); len(wiretest.Take[wire.Request](link)) != 1 {
		t.Fatal("a second piece is tied up a quarter of a second early")
	}
	link.Bytes = manifest.MinPieceLength - testRate/100
	if r.Flush(); len(wiretest.Take[wire.Request](link)) != 1 {
		t.Error("10 ms before the end of a piece, the next has not been requested")
	}
}

func TestADownlinkThatCrawlsTakesOneSupplierUntilItRecovers(t *testing.T) {
	r := newRig(100, 0, 1)
	var links []*wiretest.Link
	for n := range 8 {
		links = append(links, r.meet(n, r.run(0, 100)))
	}
	asked := func() (suppliers int) {
		for _, n := range r.neighbours {
			suppliers += min(len(n.requests), 1)
		}
		return suppliers
	}
	run := func(d time.Duration, bytesEachTick int64) {
		r.pass(d, func() {
			for i, link := range links {
				for _, cancel := range wiretest.Take[wire.Cancel](link) {
					r.Receive(link, &wire.Refuse{ID: cancel.ID})
				}
				link.Bytes += bytesEachTick * int64(min(len(r.neighbours[i].requests), 1))
			}
		})
	}
	if run(2*time.Second, 1000); asked() != 1 {
		t.Fatalf("%d suppliers share a link that crawls", asked())
	}
	if run(time.Second, manifest.MinPieceLength); asked() != len(links) {
		t.Errorf("after the link has recovered, only %d of %d neighbours are asked", asked(), len(links))
	}
}

func TestOnePeerThatCrawlsOnManyLinksDoesNotChokeANode(t *testing.T) {
	for peers, want := range map[int]bool{1: false, 2: true} {
		r := newRig(100, 0, 1)
		for link := range 4 {
			r.meet(link%peers, r.run(0, 100))
		}
		if r.pass(2*time.Second, nil); !r.down.crawling || r.Uplink().Choked != want {
			t.Errorf("with %d peers that send nothing, crawling is %v and the verdict %+v", peers, r.down.crawling, r.Uplink())
		}
	}
}

func TestBytesThatWereNotTimedDoNotRaiseTheRateOfASupplier(t *testing.T) {
	r := newRig(100, 0, 1)
	link := r.meet(0, r.run(0, 0))
	link.Bytes += 100 * testRate // of small files
	r.offerOn(link, r.run(0, 100))
	r.Flush()
	r.pass(time.Second, func() { link.Bytes += testRate / 10 })
	if rate := r.neighbours[0].rate; rate < testRate/2 || rate > testRate*3/2 {
		t.Errorf("a supplier of %d bytes a second is timed at %.0f", testRate, rate)
	}
}

func TestADownlinkThatSeemsToCrawlStillTriesNewNeighbours(t *testing.T) {
	r := newRig(100, 0, 1)
	first, second := r.meet(0, r.run(0, 100)), r.meet(1, r.run(0, 100))
	r.pass(time.Second, func() { first.Bytes, second.Bytes = first.Bytes+500, second.Bytes+500 })
	if !r.down.crawling {
		t.Fatal("both suppliers crawl, and the downlink is not in doubt")
	}
	for n := 2; n < 8; n++ {
		link := r.meet(n, r.run(0, 100))
		if r.Flush(); len(wiretest.Take[wire.Request](link)) == 0 {
			t.Errorf("neighbour %d was not asked, although it could show that the link is sound", n)
		}
	}
}

// Two receivers whose own links carry testRate/8 each get deltas that are a hundredth of their pieces.
func TestDeltasDoNotMakeAHealthyUplinkSlow(t *testing.T) {
	const onWire = testRate / 8
	const piecesEachTick = 5 // 5 * 256 KiB / 100 is onWire / 10
	r := newRig(1000, 0, 1)
	link := r.meet(1, r.run(0, 1000))
	var usual int64
	for range 20 * piecesEachTick {
		r.Flush()
		r.Wake(r.now.Add(100 * time.Millisecond / piecesEachTick))
		request := r.neighbours[0].requests[0]
		link.Bytes += manifest.MinPieceLength // The transport counts decoded bytes.
		r.Saved(link, request.id, Saving{Bytes: manifest.MinPieceLength * 99 / 100})
		r.Arrived(link, &wire.Piece{ID: request.id, Key: r.key, Index: request.piece}, Stored)
		r.Tick()
	}
	for _, m := range wiretest.Take[wire.Request](link) {
		usual = m.Usual
	}
	if sender, _ := sendingLittle(2, usual, true); sender.Uplink().Slow {
		t.Errorf("receivers that take %d bytes a second report %d, and the verdict is %+v", onWire, usual, sender.Uplink())
	}
}

// Both suppliers crawl for a while, and then only the one that was kept.
func TestASupplierThatHasRecoveredIsAskedAgain(t *testing.T) {
	r := newRig(100, 0, 1)
	kept, other := r.meet(0, r.run(0, 100)), r.meet(1, r.run(0, 100))
	r.pass(time.Second, func() { kept.Bytes, other.Bytes = kept.Bytes+400, other.Bytes+300 })
	for _, cancel := range wiretest.Take[wire.Cancel](other) {
		r.Receive(other, &wire.Refuse{ID: cancel.ID})
	}
	wiretest.Take[wire.Request](other)
	began := r.now
	for len(wiretest.Take[wire.Request](other)) == 0 && r.now.Sub(began) < 2*time.Minute {
		r.pass(100*time.Millisecond, func() { kept.Bytes += 400 })
	}
	if waited := r.now.Sub(began); waited > 10*time.Second {
		t.Errorf("it was not asked for %s", waited)
	}
}

func TestAReceiverOfDeltasNeedNotProveItsUplinkToUseMoreLinks(t *testing.T) {
	for saved, want := range map[int64]bool{0: false, manifest.MinPieceLength * 97 / 100: true} {
		r := newRig(1000, 0, 1)
		first, twin := r.meet(1, r.run(0, 1000)), r.meet(1, r.run(0, 1000))
		r.Flush()
		request := r.neighbours[0].requests[0]
		r.Saved(first, request.id, Saving{Bytes: saved})
		r.Arrived(first, &wire.Piece{ID: request.id, Key: r.key, Index: request.piece}, Stored)
		r.Tick()
		if told := wiretest.Take[wire.Uplink](twin); (len(told) > 0 && told[0].Proven) != want || r.Uplink().Proven {
			t.Errorf("with %d bytes saved, the holder was told %+v, and the coordinator is told %+v", saved, told, r.Uplink())
		}
	}
}

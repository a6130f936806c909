package swarm

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// turnedAway returns a gateway that has won a bid for the only piece on offer, asked for it, and been told Busy.
func turnedAway(t *testing.T) (r *rig, partner, outsider *wiretest.Link, piece int) {
	t.Helper()
	r = newRig(8, 0, 1)
	r.Rack, r.Self = "own", wiretest.Addr(5)
	r.Meet(&wire.Introduce{Key: r.key, Gateway: true})
	partner = wiretest.NewLink(wiretest.Addr(1), "a", wire.ForPieces)
	r.Receive(partner, &wire.Bitfield{Key: r.key, Wants: true, Rack: r.rackID, Gateway: true})
	other, _ := r.rack.share(r.files[r.key]).NextClear(0)
	piece = int(other)
	outsider = wiretest.NewLink(wiretest.Addr(2), "a", wire.ForPieces)
	r.Receive(outsider, &wire.Bitfield{Key: r.key, Held: wire.Pack(r.run(piece, piece+1)), Rack: r.rackID + 1})
	r.Flush()
	r.Receive(partner, &wire.Bringing{Key: r.key, Heard: 1})
	r.Flush()
	requests := wiretest.Take[wire.Request](outsider)
	if len(requests) != 1 {
		t.Fatalf("the gateway made %d requests after winning its bid", len(requests))
	}
	r.Receive(outsider, &wire.Busy{ID: requests[0].ID})
	r.Flush()
	return r, partner, outsider, piece
}

func TestABidOutlastsABusy(t *testing.T) {
	r, _, outsider, _ := turnedAway(t)
	r.Receive(outsider, &wire.Ready{})
	if r.Flush(); len(wiretest.Take[wire.Request](outsider)) != 1 {
		t.Error("the gateway did not use its turn")
	}
}

func TestOfTwoBidsThatWereWonOneIsWithdrawn(t *testing.T) {
	r, partner, _, piece := turnedAway(t)
	r.Receive(partner, &wire.Bringing{Key: r.key, Bids: []int{piece}, Heard: 1})
	r.Flush()
	if told := wiretest.Take[wire.Bringing](partner); len(told[len(told)-1].Bids) != 0 {
		t.Error("the gateway with the higher address still claims the piece")
	}
}

func TestAGatewayWithASlowUplinkLeavesImportsToItsPartners(t *testing.T) {
	r, _, outsider, _ := turnedAway(t)
	r.up.limited, r.up.slowBelow = r.now, crawlRate
	r.Receive(outsider, &wire.Ready{})
	if r.Flush(); len(wiretest.Take[wire.Request](outsider)) != 0 {
		t.Error("it brings in a piece that it cannot pass on")
	}
}

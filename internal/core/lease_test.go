package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestTheOriginIsNotAskedForWhatPeersHaveSuppliedMeanwhile(t *testing.T) {
	coordinator, key := wiretest.Addr(1), wiretest.Key(1, 2)
	p := newPausable(coordinator)
	session := p.host.To(coordinator)
	p.Receive(session, &wire.CoordinatorInfo{Coordinator: coordinator})
	p.Want(key, wire.Want{Release: 1, Origin: true})
	p.run(100 * time.Millisecond)
	peer := wiretest.NewLink(wiretest.Addr(2), "a", wire.ForPieces)
	supply := func(piece int) {
		p.Receive(peer, &wire.Bitfield{Key: key, Held: wire.Pack(wiretest.Run(key, 0, piece+1))})
		p.Flush()
		for _, r := range wiretest.Take[wire.Request](peer) {
			p.Arrived(peer, &wire.Piece{ID: r.ID, Key: key, Index: r.Index}, swarm.Stored)
		}
	}
	supply(0)
	if p.Receive(session, &wire.Lease{ID: 1, Key: key, Count: 1}); len(p.host.pending) > 0 {
		t.Error("a piece that the node holds is being fetched")
	}
	p.Receive(session, &wire.Lease{ID: 2, Key: key, First: 1, Count: 1})
	if supply(1); !slices.Equal(p.host.aborted, []wire.LeaseID{2}) {
		t.Errorf("the file is whole, and the leases that were ended are %v", p.host.aborted)
	}
}

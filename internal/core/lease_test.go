package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/source"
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

func TestANodeThatIsCutOffEndsItsAudit(t *testing.T) {
	wantEndedByACut(t, wire.Lease{ID: 1, Key: wiretest.Key(1, 64), Count: 64, Audit: true})
}

func TestANodeThatIsCutOffEndsItsLeaseOnAPack(t *testing.T) {
	key := wiretest.Key(1, 4)
	key.Kind = source.Pack
	wantEndedByACut(t, wire.Lease{ID: 1, Key: key, Count: 4})
}

func wantEndedByACut(t *testing.T, lease wire.Lease) {
	t.Helper()
	coordinator := wiretest.Addr(1)
	p := newPausable(coordinator)
	session := p.host.To(coordinator)
	p.Receive(session, &wire.CoordinatorInfo{Coordinator: coordinator})
	p.Want(lease.Key, wire.Want{Release: 1, Origin: true})
	p.run(100 * time.Millisecond)
	p.Receive(session, &lease)
	p.host.pending = nil // It goes on until it is ended.
	for range 20 {
		p.Receive(session, &wire.Heartbeat{Members: 3})
		p.run(200 * time.Millisecond)
	}
	if len(p.host.aborted) > 0 {
		t.Fatal("the lease is ended while heartbeats come")
	}
	if p.run(2800 * time.Millisecond); len(p.host.aborted) == 0 {
		t.Error("three seconds after the last heartbeat, the lease goes on")
	}
}

func TestAWholeDownloadEndsAtItsLastNeededPiece(t *testing.T) {
	for last, want := range [][]wire.LeaseID{{1}, nil} {
		coordinator, key := wiretest.Addr(1), wiretest.Key(1, 2)
		p := newPausable(coordinator)
		session := p.host.To(coordinator)
		p.Receive(session, &wire.CoordinatorInfo{Coordinator: coordinator})
		p.Want(key, wire.Want{Release: 1, Origin: true})
		p.run(100 * time.Millisecond)
		p.Fetched(key, 1-last)
		p.Receive(session, &wire.Lease{ID: 1, Key: key, Count: 2})
		if p.Fetched(key, last); !slices.Equal(p.host.aborted, want) {
			t.Errorf("piece %d completed the file, and the leases that were ended are %v", last, p.host.aborted)
		}
	}
}

package core_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAPeerKeepsAFileFromEvictionOnlyWhileItReads(t *testing.T) {
	p, peer := newHolder(2, 0), wiretest.NewLink(wiretest.Addr(1), "a", wire.ForPieces)
	first, next := wiretest.Key(0, 1), wiretest.Key(1, 1)
	p.Receive(peer, &wire.Bitfield{Key: first, Wants: true, Ask: true})
	p.Receive(peer, &wire.Bitfield{Key: next, Wants: true, Ask: true})
	p.run(time.Second)
	p.host.wrongDigest = func() bool { return false }
	p.host.files[first].held.Set(0)
	p.Fetched(first, 0)
	for range 12 {
		p.run(5 * time.Second)
		if _, traded := p.Use(next); !traded {
			t.Fatal("a file may be evicted under a peer that is on its way to it")
		}
		p.Receive(peer, &wire.Request{Key: first})
	}
	p.run(25 * time.Second)
	if _, traded := p.Use(next); traded {
		t.Error("a peer that has frozen still counts as a reader")
	}
}

package trunk_test

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/trunk"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func newTrunk() (*trunk.Trunk, *wiretest.Link) {
	link := wiretest.NewLink(wiretest.Addr(0), "a", wire.ForSite)
	return trunk.New(link), link
}

func TestABurstArrivesInOrderAFewBundlesAtATime(t *testing.T) {
	const burst = 10 * wire.MaxItems
	near, out := newTrunk()
	far, back := newTrunk()
	session := near.Open(7, wiretest.Addr(1))
	for i := range burst {
		session.Send(&wire.Revoke{ID: wire.LeaseID(i)})
	}
	session.Close()
	session.Send(&wire.Probe{})

	var items wire.Items
	for range 3 {
		near.Flush()
		near.Flush()
		bundles := wiretest.Take[wire.Bundle](out)
		if len(bundles) > 4 {
			t.Fatalf("%d bundles are unacknowledged", len(bundles))
		}
		for _, bundle := range bundles {
			far.Take(bundle)
			items = append(items, bundle.Items...)
		}
		far.Flush()
		near.Take(wiretest.Take[wire.Bundle](back)[0])
	}
	if len(items) != burst+1 || items[burst] != (wire.Item{Channel: 7}) {
		t.Fatalf("%d items came, want %d and the end", len(items), burst)
	}
	for i, item := range items[:burst] {
		if revoke, ok := item.Message.(*wire.Revoke); !ok || revoke.ID != wire.LeaseID(i) {
			t.Fatalf("item %d is %v", i, item.Message)
		}
	}
}

func TestATrunkThatIsNotReadIsClosed(t *testing.T) {
	near, out := newTrunk()
	session, heavy := near.Open(1, wiretest.Addr(1)), &wire.Notice{Waiting: strings.Repeat("x", 1<<20)}
	for range 200 {
		session.Send(heavy)
	}
	if near.Flush(); !out.Closed || len(out.Sent) > 0 {
		t.Errorf("closed: %v, after %d bundles", out.Closed, len(out.Sent))
	}
}

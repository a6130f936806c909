package federation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

var key = wiretest.Key(1, 40)

func TestASiteIsFollowedThroughAChangeOfCoordinator(t *testing.T) {
	seed, coordinator, successor := wiretest.Addr(1), wiretest.Addr(2), wiretest.Addr(3)
	dialer, now := new(wiretest.Dialer), time.Unix(1e9, 0)
	sites := federation.New(dialer, map[string][]wire.Addr{"b": {seed}})
	b := sites[0]
	awaitPoll := func(at wire.Addr) {
		t.Helper()
		for end := now.Add(time.Minute); dialer.To(at) == nil || len(wiretest.Take[wire.Poll](dialer.To(at))) == 0; {
			if now = now.Add(50 * time.Millisecond); now.After(end) {
				t.Fatalf("%s was never polled", at)
			}
			sites.Poll(now, []source.Key{key})
		}
	}

	awaitPoll(seed)
	b.Redirect(now, &wire.CoordinatorInfo{Coordinator: coordinator})
	awaitPoll(coordinator)
	unasked := wire.Availability{Key: wiretest.Key(2, 1)}
	file := wire.Availability{Key: key, Suppliers: []wire.Supplier{{Addr: seed, Held: wire.Pack(wiretest.Run(key, 0, 5))}}}
	b.Read(&wire.SiteStatus{Successors: []wire.Addr{successor}, Files: []wire.Availability{file, unasked}})
	if !b.Reachable() || b.Availability(key).Held.Count() != 5 || b.Availability(unasked.Key) != nil {
		t.Fatalf("after a site status, the availability is %+v", b.Availability(key))
	}

	awaitPoll(successor) // The coordinator has fallen silent.
	if warnings := sites.Warnings(); b.Reachable() || b.Availability(key) != nil || !strings.Contains(warnings[0], `"b"`) {
		t.Errorf("a silent site is still counted on, with warnings %q", warnings)
	}
	if b.Read(&wire.SiteStatus{}); !b.Reachable() || len(sites.Warnings()) > 0 {
		t.Error("the site is not taken back")
	}
}

func TestAFewPresentSuppliersCoverTheSite(t *testing.T) {
	c := availability.New()
	for n := range 100 { // Four sets of ten pieces, each with many holders. The first is silent.
		m, first := c.Member(wiretest.Addr(n)), n/25*10
		c.SetPresent(m, first > 0)
		c.Update(m, wire.Holding{Key: key, State: wire.Partial, Held: wire.Pack(wiretest.Run(key, first, first+10))})
	}
	suppliers, covered := federation.Suppliers(c.File(key), 0), wiretest.Run(key, 0, 0)
	for _, s := range suppliers {
		covered.InPlaceUnion(s.Held.Unpack(40))
	}
	if len(suppliers) > 20 || !covered.Equal(wiretest.Run(key, 10, 40)) {
		t.Errorf("%d suppliers cover %v", len(suppliers), covered)
	}
}

func TestEachSiteIsGivenOtherSuppliers(t *testing.T) {
	const holders, sites = 30, 20
	c := availability.New()
	for n := range holders {
		m := c.Member(wiretest.Addr(n))
		c.SetPresent(m, true)
		c.Update(m, wire.Holding{Key: key, State: wire.Partial, Held: wire.Pack(wiretest.Run(key, 0, 10))})
	}
	named := map[wire.Addr]int{}
	for place := range sites {
		for _, s := range federation.Suppliers(c.File(key), place) {
			if named[s.Addr]++; named[s.Addr] > 2 {
				t.Fatalf("%s supplies %d sites", s.Addr, named[s.Addr])
			}
		}
	}
}

package federation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestCallsAreToldOfEveryNodeThatThePollsHaveFound(t *testing.T) {
	seed, coordinator, successor := wiretest.Addr(1), wiretest.Addr(2), wiretest.Addr(3)
	sites := federation.New(new(wiretest.Dialer), map[string][]wire.Addr{"b": {seed}, "c": {wiretest.Addr(4)}})
	want := func(when string, addrs ...wire.Addr) {
		t.Helper()
		if got := sites.Contacts("b"); !slices.Equal(got, addrs) {
			t.Errorf("%s the contacts are %v, want %v", when, got, addrs)
		}
	}
	want("at first", seed)
	sites.PolledBy(wiretest.NewLink(coordinator, "b", wire.ForRemote))
	want("after a poll from the site", coordinator, seed)
	sites.Poll(time.Unix(1e9, 0), nil)
	sites[0].Read(&wire.SiteStatus{Successors: []wire.Addr{successor}})
	want("after its answer", coordinator, successor, coordinator, seed)
	sites[0].Closed(wire.Broken)
	want("after its coordinator has gone", successor, coordinator, seed)
}

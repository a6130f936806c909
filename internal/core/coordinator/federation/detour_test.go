package federation_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// pollFor polls a site for half a minute. Answer is called for each poll.
func pollFor(seeds []wire.Addr, answer func(federation.Sites, time.Time, *wiretest.Link)) *federation.Site {
	dialer, now := new(wiretest.Dialer), time.Unix(1e9, 0)
	sites := federation.New(dialer, map[string][]wire.Addr{"b": seeds})
	for range 300 {
		now = now.Add(100 * time.Millisecond)
		sites.Poll(now, []source.Key{key})
		for _, link := range dialer.Links {
			if len(wiretest.Take[wire.Poll](link)) > 0 && !link.Closed {
				answer(sites, now, link)
			}
		}
	}
	return sites[0]
}

func TestACoordinatorOutOfReachIsPolledThroughAMember(t *testing.T) {
	member, coordinator := wiretest.Addr(1), wiretest.Addr(2)
	forwarded := map[wire.Link]bool{}
	b := pollFor([]wire.Addr{coordinator, member}, func(sites federation.Sites, now time.Time, link *wiretest.Link) {
		sites.PolledBy(wiretest.NewLink(coordinator, "b", wire.ForRemote)) // It has found its own way round.
		switch forwarded[link] = forwarded[link] || len(wiretest.Take[wire.Forward](link)) > 0; {
		case link.Peer() == coordinator:
		case forwarded[link]:
			sites[0].Read(&wire.SiteStatus{})
		default:
			sites[0].Redirect(now, &wire.CoordinatorInfo{Coordinator: coordinator})
		}
	})
	if !b.Reachable() {
		t.Error("one broken link hides the site")
	}
}

func TestAStrayCoordinatorDoesNotHideItsSite(t *testing.T) {
	stray, dead, member, coordinator := wiretest.Addr(1), wiretest.Addr(2), wiretest.Addr(3), wiretest.Addr(4)
	held := wire.Availability{Key: key, Suppliers: []wire.Supplier{{Addr: member, Sealed: true}}}
	b := pollFor([]wire.Addr{stray, dead, member}, func(sites federation.Sites, now time.Time, link *wiretest.Link) {
		switch link.Peer() {
		case stray:
			sites[0].Read(&wire.SiteStatus{})
			sites[0].Stray(now)
		case member:
			sites.Scouted(now, link, &wire.CoordinatorInfo{Coordinator: coordinator})
		case coordinator:
			sites[0].Read(&wire.SiteStatus{Files: []wire.Availability{held}})
		}
	})
	if !b.Availability(key).Sealed() {
		t.Error("the rest of the site was never found")
	}
}

package coordinator_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/account"
	"github.com/kettle-swarm/kettle/internal/coordinator"
	"github.com/kettle-swarm/kettle/internal/site"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// Members on an island of the mesh have neighbours enough, so none of them is lonely.
// Only a rescue leads them to the one node that has the file.
func TestAnIslandIsIntroducedToTheHolder(t *testing.T) {
	const islanders = 20
	now, dialer, key := time.Unix(1e9, 0), &wiretest.Dialer{}, wiretest.Key(1, 8)
	self, holder := wiretest.Addr(0), wiretest.Addr(1)
	election := site.NewElection(now, site.Config{Self: self, Name: "a"}, dialer, nil)
	c := coordinator.New(now, coordinator.Config{
		Self: self, Site: "a", Dialer: dialer, Rand: rand.New(rand.NewPCG(1, 1)),
	}, election.Roster(), account.Copy{})
	report := func(link wire.Link, h wire.Holding) { c.Receive(now, link, &wire.Report{Holdings: []wire.Holding{h}}) }
	enrol := func(addr wire.Addr) *wiretest.Link {
		link := wiretest.NewLink(addr, "a", wire.ForSite)
		election.Receive(now, link, &wire.Enrol{Member: addr})
		return link
	}

	report(enrol(holder), wire.Holding{Key: key, State: wire.Sealed})
	var island []*wiretest.Link
	for i := range islanders {
		island = append(island, enrol(wiretest.Addr(2+i)))
	}
	starve := func() (rescues int) {
		c.Tick(now)
		for _, link := range island {
			report(link, wire.Holding{Key: key, State: wire.Partial, Want: wire.Want{Release: 1}, Starved: true})
			for _, m := range wiretest.Take[wire.Introduce](link) {
				if rescues++; !m.Rescue || !slices.Equal(m.Peers, []wire.Addr{holder}) {
					t.Errorf("%s got %+v, want a rescue by %s", link.Peer(), m, holder)
				}
			}
		}
		now = now.Add(500 * time.Millisecond)
		return rescues
	}

	if early := starve() + starve(); early > 0 {
		t.Errorf("%d rescues came before the mesh had had time to spread the pieces itself", early)
	}
	if rescues := starve(); rescues == 0 || rescues == islanders {
		t.Errorf("%d of %d starved members were sent to the holder, want some but not all", rescues, islanders)
	}
}

package coordinator

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/compare"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/lease"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// usesHub records which hub a member uses, and whether it is willing to fetch and look up for others.
func (c *Coordinator) usesHub(member wire.Addr, m *wire.UsesHub) {
	c.lookups.UsesHub(member, m.Name, m.Route)
	if m.Cache > 0 {
		c.lookups.Helps(member)
	}
	c.table.Offered(c.tracker.Member(member), lease.Offer{Hub: m.Name, Cache: m.Cache, Lends: m.Lends})
}

// probe has some members try the hub when it is unclear who can reach it, so that one machine's bad route is not
// mistaken for an outage of the whole site.
func (c *Coordinator) probe(now time.Time) {
	busy := len(c.tracker.Wanted()) > 0 || len(c.lookups.Askers()) > 0
	for _, member := range c.hub.Review(now, busy, c.askersFirst) {
		c.send(member, &wire.Probe{})
	}
}

// askersFirst returns the members that are present, starting with those that wait for a listing or a file.
func (c *Coordinator) askersFirst() []wire.Addr {
	asks := map[wire.Addr]bool{}
	for _, member := range c.lookups.Askers() {
		asks[member] = true
	}
	for _, f := range c.tracker.Wanted() {
		for _, h := range f.Tally().Wanters {
			asks[h.Member.Addr] = true
		}
	}
	var askers, others []wire.Addr
	present, _ := c.roster.Size()
	for _, m := range c.roster.Present(present) {
		if asks[m.Addr] {
			askers = append(askers, m.Addr)
		} else {
			others = append(others, m.Addr)
		}
	}
	return slices.Concat(askers, others)
}

// regrouping reports whether members of the last coordinator may still be about to say which lookups they are making.
func (c *Coordinator) regrouping(now time.Time) bool {
	const soon, atLast = time.Second, 5 * time.Second
	present, all := c.roster.Size()
	age := now.Sub(c.began)
	return all > 1 && (age < soon || present < all && age < atLast)
}

// routeOf returns how a member that has to compare a file can be helped to the hub.
func (c *Coordinator) routeOf(now time.Time, member wire.Addr, query *wire.Compare) compare.Route {
	route := compare.Route{
		From: member, Blocked: c.roster.Blocked(now) != "" || c.regrouping(now), CutOff: !c.hub.Reaches(member),
		Witnesses: []wire.Addr{c.replicas.self}, Send: c.send, DeadAfter: c.cfg.DeadAfter,
	}
	for _, replica := range c.replicas.candidates() {
		route.Witnesses = append(route.Witnesses, replica.Addr)
	}
	route.Fetching = func() bool {
		sealing := func(h *availability.Holding) bool { return h.Member.Addr != member && h.Held().All() }
		f := c.tracker.File(query.Key)
		return f != nil && (c.table.Fetching(f).Any() || slices.ContainsFunc(f.Tally().Wanters, sealing))
	}
	route.Help = func() bool {
		helper, found := c.lookups.HelperFor(member)
		if found {
			c.send(helper, query)
		} else {
			c.hub.Expect(now) // The members take turns to probe it, until one is answered.
		}
		return found
	}
	return route
}

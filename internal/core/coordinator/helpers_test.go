package coordinator_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const (
	tick   = 100 * time.Millisecond
	pieces = 400
)

var (
	key     = wiretest.Key(1, pieces)
	wanting = wire.Holding{Key: key, State: wire.Partial, Want: wire.Want{Release: 1, Origin: true}}
	sealed  = wire.Holding{Key: key, State: wire.Sealed}
)

// testSite is a coordinator with model members, who answer it in each tick and work no leases.
type testSite struct {
	*coordinator.Coordinator
	election *membership.Election
	dialer   *wiretest.Dialer
	now      time.Time
	// members are in order of succession. The first is the coordinator's own node.
	members []*member
}

type member struct {
	*wiretest.Link
	term   uint64
	copy   budget.Copy
	leases []*wire.Lease
	asked  []source.Key // in any InventoryRequest
	// A deaf member goes on reporting, and hears nothing. A silent one does neither.
	deaf, silent bool
	// unlisted are the stored files that it has yet to list, and inventory goes with its next report.
	unlisted  wire.Fingerprints
	inventory *wire.Inventory
}

// newSite returns a site that has settled.
func newSite(members int) *testSite {
	o := joinedSite(members)
	o.pass(5 * time.Second)
	return o
}

// joinedSite returns a site whose members have joined, and have yet to report.
func joinedSite(members int) *testSite { return joinedSiteOfFleet(members, nil) }

func joinedSiteOfFleet(members int, remotes map[string][]wire.Addr) *testSite {
	o := &testSite{now: time.Unix(1e9, 0)}
	var addrs []wire.Addr
	for n := range members {
		addrs = append(addrs, wiretest.Addr(n))
	}
	slices.SortFunc(addrs, func(a, b wire.Addr) int { return cmp.Compare(membership.Rank(a), membership.Rank(b)) })
	dialer := &wiretest.Dialer{}
	o.dialer = dialer
	o.election = membership.NewElection(o.now, membership.Config{
		Self: addrs[0], Name: "a",
		DeadAfter: membership.DefaultDeadAfter, SplitWait: membership.DefaultSplitWait, RestartGrace: membership.DefaultRestartGrace,
		GiveUpAfter: membership.DefaultGiveUpAfter,
	}, dialer, membership.Record{})
	o.Coordinator = coordinator.New(o.now, coordinator.Config{
		Self: addrs[0], Site: "a", Remotes: remotes, Dialer: dialer, Rand: rand.New(rand.NewPCG(1, 1)),
	}, o.election.Roster(), budget.Copy{})
	for _, addr := range addrs {
		m := &member{Link: wiretest.NewLink(addr, "a", wire.ForSite)}
		o.election.Receive(o.now, m.Link, &wire.Join{Member: addr})
		o.members = append(o.members, m)
	}
	return o
}

func (o *testSite) report(m *member, holdings ...wire.Holding) {
	o.Receive(o.now, m.Link, &wire.Report{Holdings: holdings, Term: m.term, Inventory: m.inventory})
	m.inventory = nil
}

func (o *testSite) pass(d time.Duration) {
	for range d / tick {
		o.now = o.now.Add(tick)
		for _, m := range o.members {
			if !m.deaf && !m.silent {
				o.listen(m)
			}
			if !m.silent {
				o.report(m)
			}
		}
		o.election.Tick(o.now)
		o.Tick(o.now)
		o.Flush(o.now)
	}
}

func (o *testSite) listen(m *member) {
	for _, heartbeat := range wiretest.Take[wire.Heartbeat](m.Link) {
		m.term = max(m.term, heartbeat.Term)
	}
	for _, update := range wiretest.Take[wire.ReplicateBudget](m.Link) {
		if m.copy.Update(update); update.Round != 0 {
			o.Receive(o.now, m.Link, &wire.ReplicateAck{Round: update.Round})
		}
	}
	for _, request := range wiretest.Take[wire.InventoryRequest](m.Link) {
		m.answer(request)
	}
	m.leases = append(m.leases, wiretest.Take[wire.Lease](m.Link)...)
}

func (m *member) leased() (pieces int) {
	for _, l := range m.leases {
		pieces += l.Count
	}
	return pieces
}

package injector

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/machine"
	"github.com/kettle-swarm/kettle/lab/network"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

// choose takes the victims of a fault, from the machines that no other has taken.
func (in *Injector) choose(ctx context.Context, f scenario.Fault, random *rand.Rand) []*machine.Machine {
	var pool []*machine.Machine
	for _, n := range in.Plan.Select(f.Selection) {
		held := slices.ContainsFunc(in.Plan.Held, func(h scenario.Held) bool { return h.Node == n })
		if (f.Role != scenario.Holders || held) && (f.Do != scenario.Cancel || in.Machines[n].Pulling()) {
			pool = append(pool, in.Machines[n])
		}
	}
	count := f.Count
	switch f.Role {
	case scenario.Fetchers:
		pool, count = fetchers(ctx, pool), max(count, 1)
	case scenario.Takers:
		pool = in.takers(pool)
		count = max(count, 1)
	case scenario.Coordinator:
		pool = in.named(ctx, pool, func(s status.Node) string { return s.Coordinator })
	case scenario.Successor:
		pool = in.named(ctx, pool, func(s status.Node) string { return s.Successor })
	case scenario.Joins:
		pool = slices.DeleteFunc(pool, func(m *machine.Machine) bool { return !slices.Contains(m.Node.Join, m.Node.Listen.String()) })
	case scenario.Random:
		random.Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
		count = max(count, 1)
	default:
	}

	in.mu.Lock()
	defer in.mu.Unlock()
	pool = slices.DeleteFunc(pool, func(m *machine.Machine) bool { return in.taken[m] })
	if count > 0 {
		pool = pool[:min(count, len(pool))]
	}
	for _, m := range pool {
		in.taken[m] = true
	}
	return pool
}

// fetchers returns the machines that have used the origin: first those that hold
// a lease now, and among equals those that have fetched most.
func fetchers(ctx context.Context, pool []*machine.Machine) []*machine.Machine {
	of := statuses(ctx, pool)
	pool = slices.DeleteFunc(pool, func(m *machine.Machine) bool { return of[m].Leases == 0 && of[m].Received.Origin == 0 })
	slices.SortStableFunc(pool, func(a, b *machine.Machine) int {
		return cmp.Or(cmp.Compare(min(of[b].Leases, 1), min(of[a].Leases, 1)), cmp.Compare(of[b].Received.Origin, of[a].Received.Origin))
	})
	return pool
}

// takers returns the machines to which the hub or a holder has sent anything: first those that they are sending to now,
// and among equals those that have taken most. It asks the kernel and not the nodes, so it is quick at any size.
func (in *Injector) takers(pool []*machine.Machine) []*machine.Machine {
	const lately = 500 * time.Millisecond
	active := map[netip.Addr]int64{}
	taken := map[netip.Addr]int64{}
	count := func() error {
		flows, err := network.Flows()
		for _, flow := range flows {
			taken[flow.To] += flow.Sent
			if flow.Idle < lately {
				active[flow.To] += flow.Sent
			}
		}
		return err
	}
	// A list that changed as it was read is still good, and a fault that finds nobody looks again.
	_ = in.Network.OnHub(count)
	for _, held := range in.Plan.Held {
		holder := in.Machines[held.Node]
		_ = in.Network.OnNode(holder.Host, count)
		pool = slices.DeleteFunc(pool, func(m *machine.Machine) bool { return m == holder })
	}
	pool = slices.DeleteFunc(pool, func(m *machine.Machine) bool { return taken[m.Node.Listen.Addr()] == 0 })
	slices.SortStableFunc(pool, func(a, b *machine.Machine) int {
		x, y := a.Node.Listen.Addr(), b.Node.Listen.Addr()
		return cmp.Or(cmp.Compare(active[y], active[x]), cmp.Compare(taken[y], taken[x]))
	})
	return pool
}

// named returns the machines that hold a role, by the word of one undisturbed
// node in each site.
func (in *Injector) named(ctx context.Context, pool []*machine.Machine, role func(status.Node) string) []*machine.Machine {
	witnesses := make([]*machine.Machine, len(in.Plan.Sites))
	in.mu.Lock()
	for _, m := range in.Machines {
		if !in.taken[m] {
			witnesses[m.Host.Site] = m
		}
	}
	in.mu.Unlock()
	of := statuses(ctx, slices.DeleteFunc(slices.Clone(witnesses), func(m *machine.Machine) bool { return m == nil }))
	return slices.DeleteFunc(pool, func(m *machine.Machine) bool {
		return role(of[witnesses[m.Host.Site]]) != m.Node.Listen.String()
	})
}

// statuses asks all the machines at once. Those that do not answer are blank.
func statuses(ctx context.Context, machines []*machine.Machine) map[*machine.Machine]status.Node {
	answers := make([]status.Node, len(machines))
	var group errgroup.Group
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for i, m := range machines {
		group.Go(func() (err error) {
			answers[i], err = m.Status(ctx)
			return err
		})
	}
	_ = group.Wait()
	of := map[*machine.Machine]status.Node{}
	for i, m := range machines {
		of[m] = answers[i]
	}
	return of
}

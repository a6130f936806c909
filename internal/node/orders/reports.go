package orders

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A member's progress is part of its status, which it sends when that has changed. So a site in which every order is met sends
// nothing, and a question about progress goes no further than the coordinators.

const (
	// reportSpacing is each member's share of the time between two changes of its status. A coordinator thus gets at most 500 a second.
	reportSpacing = 2 * time.Millisecond
	// reportPause is the least time between two such changes.
	reportPause = 200 * time.Millisecond
	// maxBehind is how many machines a site names for each order.
	maxBehind = 50
)

// report keeps the member's status up to date, until ctx ends.
func (s *Service) report(ctx context.Context) {
	var said map[uint64]wire.OrderState
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.news:
		}
		if maps.Equal(s.states(), said) {
			continue
		}
		spread := reportSpacing * time.Duration(s.observed().size+1)
		delay := reportSpacing + rand.N(spread)
		if loop.Sleep(ctx, delay) != nil {
			return
		}
		said = s.states()
		s.host.SetOrders(wire.OrderStatus{States: said})
		_ = loop.Sleep(ctx, max(reportPause, spread-delay)) // It fails only if ctx has ended.
	}
}

func (s *Service) states() map[uint64]wire.OrderState {
	states := map[uint64]wire.OrderState{}
	for _, p := range s.copies.progress() {
		states[p.order.Key()] = wire.OrderState{Goal: p.digest(), Progress: p.Progress}
	}
	return states
}

// holders answers [wire.OrderCall.Holders].
func (s *Service) holders(ctx context.Context, order uint64) (holders []wire.Addr, _ error) {
	lasting, err := s.host.Lasting(ctx)
	if err != nil {
		return nil, err
	}
	members, err := s.host.Members(ctx)
	done := map[wire.Addr]bool{}
	for _, m := range members {
		state, known := m.Status.Order(order)
		done[m.Addr] = known && state.Phase == wire.Done
	}
	holders = slices.DeleteFunc(lasting, func(addr wire.Addr) bool { return !done[addr] })
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	return holders[:min(len(holders), maxBehind)], err
}

// tally says how far this site is with each order that covers it. Only a coordinator can.
func (s *Service) tally(ctx context.Context) (tallies []wire.OrderTally, _ error) {
	members, err := s.host.Members(ctx)
	if err != nil {
		return nil, err
	}
	goals, _ := s.goals(func(o registry.Order) bool { return o.Covers(s.cfg.Site) })
	for _, g := range goals {
		key, digest := g.order.Key(), g.digest()
		t := wire.OrderTally{Key: key, Site: s.cfg.Site, Versions: len(g.tasks), Trouble: s.scouts.troubleWith(key)}
		if g.unclear != nil {
			t.Trouble = jobs.Clip(g.unclear.Error())
		}
		for _, m := range members {
			if m.Labelled && !g.order.Selects(s.cfg.Site, m.MachineInfo) {
				continue
			}
			state, known := m.Status.Order(key)
			switch t.Machines++; {
			case m.Silent:
				state.Progress = wire.Progress{Phase: wire.Silent, Why: "it does not answer"}
			case m.Status.Orders == nil:
				state.Progress = wire.Progress{Phase: wire.Unknown, Why: "it has not reported yet"}
			case !known || state.Goal != digest:
				state.Progress = wire.Progress{Phase: wire.Unknown, Why: "it has not reported on the newest version yet"}
			case state.Phase == wire.Done:
				t.Done++
				continue
			}
			t.Behind = append(t.Behind, wire.Machine{Addr: m.Addr, Name: m.Name, Progress: state.Progress})
		}
		slices.SortFunc(t.Behind, worstFirst)
		t.Behind = t.Behind[:min(len(t.Behind), maxBehind)]
		tallies = append(tallies, t)
	}
	return tallies, nil
}

func worstFirst(a, b wire.Machine) int {
	ranks := []wire.Phase{wire.Failed, wire.Silent, wire.Working, wire.Unknown}
	return cmp.Or(slices.Index(ranks, a.Phase)-slices.Index(ranks, b.Phase), cmp.Compare(a.Held, b.Held), a.Addr.Compare(b.Addr))
}

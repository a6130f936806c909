package orders

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A member reports when its state has changed, and to each new coordinator. So a site in which every order is met sends nothing,
// and a question about progress goes no further than the coordinators.

const (
	// reportSpacing is each member's share of the time between two reports of one. A coordinator thus gets at most 500 a second.
	reportSpacing = 2 * time.Millisecond
	// reportPause is the least time between two reports of one member.
	reportPause = 200 * time.Millisecond
	// maxBehind is how many machines a site names for each order.
	maxBehind = 50
)

// report keeps the coordinator informed, until ctx ends.
func (s *Service) report(ctx context.Context) {
	var said wire.OrderReport
	var saidIn int // the term
	process, serial := rand.Uint64(), uint64(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.news:
		}
		site := s.observed()
		orders, _ := s.standing()
		if len(orders) == 0 || !site.coordinator.IsValid() || site.term == saidIn && maps.Equal(s.describe().States, said.States) {
			continue
		}
		spread := reportSpacing * time.Duration(site.size+1)
		delay := reportSpacing + rand.N(spread)
		_ = loop.Sleep(ctx, delay) // The call fails if ctx has ended.
		now := s.describe()
		serial++
		now.Process, now.Serial = process, serial
		if _, _, err := s.fleet.CallOrders(ctx, s.cfg.Self.Addr, wire.OrderCall{Reach: wire.ReachSite, Report: &now}); err == nil {
			said, saidIn = now, site.term
		} else {
			saidIn = 0
			signal(s.news)
		}
		_ = loop.Sleep(ctx, max(reportPause, spread-delay))
	}
}

func (s *Service) describe() wire.OrderReport {
	r := wire.OrderReport{Machine: s.cfg.Self, States: map[uint64]wire.OrderState{}}
	for _, p := range s.copies.progress() {
		r.States[p.order.Key()] = wire.OrderState{Goal: p.digest(), Progress: p.Progress}
	}
	return r
}

// board has the last report of each member, on a coordinator. It is safe for concurrent use.
type board struct {
	mu      sync.Mutex
	reports map[wire.Addr]wire.OrderReport
}

// hear ignores a report that a later one has overtaken, as when a former coordinator passes it on after a split.
func (b *board) hear(r wire.OrderReport) (machines int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if last := b.reports[r.Machine.Addr]; r.Process != last.Process || r.Serial >= last.Serial {
		b.reports[r.Machine.Addr] = r
	}
	return len(b.reports)
}

// of returns the reports of some machines, where there are any.
func (b *board) of(machines []wire.Addr) map[wire.Addr]wire.OrderReport {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.ofLocked(machines)
}

func (b *board) ofLocked(machines []wire.Addr) map[wire.Addr]wire.OrderReport {
	reports := make(map[wire.Addr]wire.OrderReport, len(machines))
	for _, addr := range machines {
		if r, ok := b.reports[addr]; ok {
			reports[addr] = r
		}
	}
	return reports
}

// selected returns those of some machines that an order is known to select.
func (b *board) selected(site string, o registry.Order, machines []wire.Addr) (selected []wire.Addr) {
	for addr, r := range b.of(machines) {
		if o.Selects(site, r.Machine) {
			selected = append(selected, addr)
		}
	}
	return selected
}

// hear takes a member's report. Machines come and go, so it now and then forgets those that have left.
func (s *Service) hear(ctx context.Context, r wire.OrderReport) {
	if s.board.hear(r) <= 2*s.observed().size+maxBehind {
		return
	}
	s.board.mu.Lock()
	defer s.board.mu.Unlock()
	if members, present, err := s.host.Roster(ctx); err == nil {
		s.board.reports = s.board.ofLocked(slices.Concat(members, present))
	}
}

// tally says how far this site is with each order that covers it. Only a coordinator can.
func (s *Service) tally(ctx context.Context) (tallies []wire.OrderTally, _ error) {
	members, present, err := s.host.Roster(ctx)
	if err != nil {
		return nil, err
	}
	answers := make(map[wire.Addr]bool, len(members))
	for _, addr := range members {
		answers[addr] = false
	}
	for _, addr := range present {
		answers[addr] = true
	}
	reports := s.board.of(slices.Collect(maps.Keys(answers)))
	goals, _ := s.goals(func(o registry.Order) bool { return o.Covers(s.cfg.Site) })
	for _, g := range goals {
		key, digest := g.order.Key(), g.digest()
		t := wire.OrderTally{Key: key, Site: s.cfg.Site, Versions: len(g.tasks), Trouble: s.scouts.troubleWith(key)}
		for addr, answering := range answers {
			r, reported := reports[addr]
			if reported && !g.order.Selects(s.cfg.Site, r.Machine) {
				continue
			}
			state, known := r.States[key]
			switch t.Machines++; {
			case !answering:
				state.Progress = wire.Progress{Phase: wire.Silent, Why: "it does not answer"}
			case !reported:
				state.Progress = wire.Progress{Phase: wire.Unknown, Why: "it has not reported yet"}
			case !known || state.Goal != digest:
				state.Progress = wire.Progress{Phase: wire.Unknown, Why: "it has not reported on the newest version yet"}
			case state.Phase == wire.Done:
				t.Done++
				continue
			}
			t.Behind = append(t.Behind, wire.Machine{Addr: addr, Name: r.Machine.Name, Progress: state.Progress})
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

package listings

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A refusal reaches only the nodes that are there, and a node cannot always tell that it has been away. So each asks about the
// repositories that it takes for public: when it starts, and now and then. Every node that was there has recorded the refusal,
// so the coordinator need ask only a few, and one in each other site.

const (
	// minMissedPeriod is the least time between two rounds of a node's questions. Each member adds missedCost to that of a large site.
	minMissedPeriod = 15 * time.Second
	missedCost      = 50 * time.Millisecond
	// A round that is late by overdue shows a pause or a cut. With the period, that stays under the minute in which a repository must close.
	overdue = 20 * time.Second
	// witnesses is how many members the coordinator asks. It picks others every minMissedPeriod.
	witnesses = 4
	// witnessTime is how long they have.
	witnessTime = 2 * time.Second
)

// rounds is the state of those questions. The loop owns it.
type rounds struct {
	// again is set if the round that is running is to be followed by another at once.
	running, again bool
	next           *time.Timer
	retry          time.Duration
	site           Site
}

// Site is a node's place in its site.
type Site struct {
	// Session numbers its sessions with a coordinator.
	Session int
	// Isolated and Seceded are as in [core.Node].
	Isolated, Seceded bool
}

// watchForMissed starts to close the repositories whose refusals this node has missed.
func (s *Service) watchForMissed() {
	s.rounds = rounds{retry: missedCost, site: Site{Isolated: true}}
	vigil := &s.gate.ledger.Vigil
	vigil.Watch(func() { s.loop.Post(s.catchUp) })
	if !s.cfg.Listen.IsValid() { // An embedded node starts for each command, and its one user can read its store.
		vigil.CaughtUp(time.Now(), overdue)
	}
	s.loop.Post(s.catchUp)
}

// Observe is called on the loop after each turn.
func (s *Service) Observe(site Site) {
	was := s.rounds.site
	if s.rounds.site = site; site == was {
		return
	}
	vigil := &s.gate.ledger.Vigil
	if was.Seceded { // The node may have met the other side.
		vigil.Lapse()
	}
	if !site.Isolated {
		vigil.InReach()
	}
}

// catchUp begins a round, or has one follow that which is under way. It runs on the loop, and has a worker only during a round.
func (s *Service) catchUp() {
	r := &s.rounds
	if r.again = r.running; r.running {
		return
	} else if r.running = true; r.next != nil {
		r.next.Stop()
	}
	ctx, members, isolated, began := s.loop.Context(), s.core.View().Members, r.site.Isolated, time.Now()
	period := max(minMissedPeriod, time.Duration(members)*missedCost)
	s.loop.Work(func() {
		s.gate.reviewed.Do(s.gate.reviewCatalog)
		open := s.gate.openNames()
		answered := s.askMissed(ctx, open) && (!isolated || len(open) == 0)
		caughtUp := answered && s.gate.ledger.Vigil.CaughtUp(began, period+period/2+overdue)
		s.loop.Post(func() {
			if r.running = false; r.again && !caughtUp {
				period = time.Millisecond
			} else if caughtUp {
				r.retry = missedCost
			} else {
				period, r.retry = r.retry, min(2*r.retry, time.Second+time.Duration(members)*missedCost)
			}
			r.next = time.AfterFunc(period+rand.N(period/2), func() {
				if ctx.Err() == nil {
					s.loop.Post(s.catchUp)
				}
			})
		})
	})
}

// askMissed is one round. It reports whether there was a coordinator to ask, if one was needed.
func (s *Service) askMissed(ctx context.Context, open map[ledger.Subject]source.Target) (asked bool) {
	byHub := map[string][]source.Owner{}
	for everyone, target := range open {
		byHub[s.hubOf(target)] = append(byHub[s.hubOf(target)], everyone.Name)
	}
	for hub, names := range byHub {
		for some := range slices.Chunk(names, wire.MaxClosedNames) {
			found, err := call.Coordinator(ctx, s.cfg.Calls, &wire.FindClosed{Hub: hub, Names: some, Onward: true})
			if errors.Is(err, call.ErrNoCoordinator) {
				return false
			}
			arrived := time.Now()
			for _, closed := range found.Closed {
				if target, isOpen := open[ledger.Subject{Name: closed.Name}]; isOpen {
					s.gate.closeUnlessReopened(target, arrived.Add(-closed.Age))
				}
			}
		}
	}
	return true
}

// reportClosed tells the coordinator that the origin has just called a name private. The site announces that only if it is news there,
// but another site may have seen the name public meanwhile, and goes by the coordinator's date.
func (s *Service) reportClosed(target source.Target) {
	if !s.gate.ledger.Standing(ledger.Everyone(target)).Refused {
		return
	}
	news := &wire.FindClosed{Hub: s.hubOf(target), Names: []source.Owner{ledger.Everyone(target).Name}, Heard: true}
	s.loop.Post(func() {
		s.loop.Work(func() { _, _ = call.Coordinator(s.loop.Context(), s.cfg.Calls, news) }) // The next lookup tries again.
	})
}

// openNames returns the repositories that this node has listed as public, and has not heard to be closed since.
func (g *gate) openNames() map[ledger.Subject]source.Target {
	g.closing.Lock()
	defer g.closing.Unlock()
	maps.DeleteFunc(g.open, func(everyone ledger.Subject, _ source.Target) bool { return g.ledger.Standing(everyone).Refused })
	return maps.Clone(g.open)
}

// closeUnlessReopened takes another node's word that a name was closed at some time. That may be a refusal which this node has heard too,
// and has seen taken back.
func (g *gate) closeUnlessReopened(target source.Target, at time.Time) {
	if yes := g.ledger.Standing(ledger.Everyone(target)); !yes.Refused && at.After(earliest(yes)) && at.After(yes.Overruled.Add(refusalSpread)) {
		g.closeToAll(target, at)
	}
}

// findClosed answers [wire.FindClosed].
func (s *Service) findClosed(ctx context.Context, _ wire.Link, q *wire.FindClosed) (found wire.ClosedNames, _ error) {
	var mu sync.Mutex
	latest := map[source.Owner]time.Time{}
	note := func(name source.Owner, at time.Time) {
		mu.Lock()
		defer mu.Unlock()
		if at.After(latest[name]) {
			latest[name] = at
		}
	}
	for _, name := range q.Names {
		if everyone := (ledger.Subject{Name: name}); q.Heard && s.gate.uses(q.Hub) && s.gate.ledger.Standing(everyone).Refused {
			s.gate.warn(s.gate.ledger.Refuse(everyone, time.Now(), false))
		}
		if last := s.gate.ledger.Standing(ledger.Subject{Name: name}); last.Refused && s.gate.uses(q.Hub) && time.Since(last.At) > -clockDoubt {
			note(name, last.At)
		}
	}
	take := func(theirs wire.ClosedNames, _ error) {
		arrived := time.Now()
		for _, closed := range theirs.Closed {
			note(closed.Name, arrived.Add(-closed.Age))
		}
	}
	if plain := (&wire.FindClosed{Hub: q.Hub, Names: q.Names}); q.Onward {
		s.askWitnesses(ctx, plain, take)
	} else if q.ForSite {
		brief, cancel := context.WithTimeout(ctx, witnessTime/2)
		defer cancel()
		take(call.Coordinator(brief, s.cfg.Calls, plain))
	}
	for _, name := range q.Names {
		if at, closed := latest[name]; closed {
			found.Closed = append(found.Closed, wire.ClosedName{Name: name, Age: max(time.Since(at), 0)})
		}
	}
	return found, nil
}

// askWitnesses puts a question to a few members and to every other site, and passes on their replies, possibly at once.
func (s *Service) askWitnesses(ctx context.Context, q *wire.FindClosed, take func(wire.ClosedNames, error)) {
	ctx, cancel := context.WithTimeout(ctx, witnessTime)
	defer cancel()
	var members []wire.Addr
	if s.loop.CallWithin(ctx, func() { members = s.core.Present() }) != nil {
		return
	}
	members = slices.DeleteFunc(members, func(member wire.Addr) bool { return member == s.cfg.Listen })
	slices.SortFunc(members, wire.Addr.Compare)
	var asking sync.WaitGroup
	first := witnesses * int(time.Now().Unix()/int64(minMissedPeriod.Seconds()))
	for i := range min(len(members), witnesses) {
		member := call.Peer{Addr: members[(first+i)%len(members)], Site: s.cfg.Site}
		asking.Go(func() { take(call.Node(ctx, s.cfg.Calls, member, q)) })
	}
	for _, site := range s.cfg.Sites() {
		asking.Go(func() {
			take(call.Site(ctx, s.cfg.Calls, site, &wire.FindClosed{Hub: q.Hub, Names: q.Names, ForSite: true}))
		})
	}
	asking.Wait()
}

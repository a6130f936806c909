package orders

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// An origin cannot say when it has something new, so it has to be asked. The coordinator has one selected machine, the scout,
// do that for the site, and puts what it saw into the table. The scout uses its own daemon's token, which it needs for the
// files in any case.

const (
	// lookTime bounds one question to the origin, and answerTime the wait before the scout says that it is still looking.
	lookTime, answerTime = 2 * time.Minute, 2 * time.Second
	// sightingLife is how long the outcome of a look waits to be collected.
	sightingLife = 2 * answerTime
	// maxLookups is how many repositories of an organisation are looked up at once.
	maxLookups = 8
)

// scouts is both sides of that: the coordinator's, and a scout's.
type scouts struct {
	*Service
	// requests has the looks that run is to start.
	requests chan *look

	guard sync.Mutex // guards what follows, and the looks' replies
	looks map[uint64]*look
	// trouble has, on the coordinator, why the last look for each order may have missed something.
	trouble map[uint64]string
}

// look is one round of asking the origin about the order with a key.
type look struct {
	key   uint64
	reply wire.OrderReply
	ended time.Time
	done  chan struct{}
}

func newScouts(s *Service) *scouts {
	return &scouts{Service: s, requests: make(chan *look), looks: map[uint64]*look{}, trouble: map[uint64]string{}}
}

// run makes the looks that this node is asked for and, while it coordinates, has every order watched. It ends with ctx.
func (s *scouts) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	type terms struct{ key, generation uint64 }
	watches := map[terms]context.CancelFunc{}
	for ctx.Err() == nil {
		orders, changed := s.standing()
		ended := watches
		watches = map[terms]context.CancelFunc{}
		for _, o := range orders {
			if s.observed().coordinator != s.cfg.Self.Addr || !o.Covers(s.cfg.Site) {
				continue
			}
			id := terms{o.Key(), o.Generation}
			if watches[id] = ended[id]; watches[id] == nil {
				watching, cancel := context.WithCancel(ctx)
				watches[id] = cancel
				workers.Go(func() { s.watch(watching, o) })
			}
			delete(ended, id)
		}
		for _, cancel := range ended {
			cancel()
		}
		select {
		case l := <-s.requests:
			workers.Go(func() { s.look(ctx, l) })
		case <-changed:
		case <-s.moved:
		case <-ctx.Done():
		}
	}
}

// watch has the origin asked about an order at its interval, until ctx ends. A scout stays one until it has trouble.
func (s *scouts) watch(ctx context.Context, o registry.Order) {
	defer s.setTrouble(o.Key(), "")
	var scout wire.Member // The first reports say who can be one.
	backoff := firstRetry
	for wait := reportPause; loop.Sleep(ctx, wait) == nil; {
		if published, err := s.isPublished(ctx, o, func(string) {}); published || err != nil || !o.Single().ID.IsZero() {
			return
		}
		if scout, wait = s.choose(ctx, o, scout.Addr, backoff > firstRetry), min(firstRetry, o.Interval); !scout.Addr.IsValid() {
			continue
		}
		switch reply := s.send(ctx, scout, o); {
		case reply.Trouble == "":
			wait, backoff = o.Interval, firstRetry
		case reply.Answered: // Another machine may have a better token.
			scout, wait, backoff = wire.Member{}, o.Interval, firstRetry
		default:
			scout, wait, backoff = wire.Member{}, min(backoff, o.Interval), min(2*backoff, lookTime)
		}
	}
}

// choose returns a selected machine that answers, if there is one, and keeps to the last if it can. After a failure it may return
// this one instead, since a firewall may keep it from calling any other.
func (s *scouts) choose(ctx context.Context, o registry.Order, last wire.Addr, failed bool) wire.Member {
	members, _ := s.host.Members(ctx) // Without them there is nobody to choose.
	selects := func(m wire.Member) bool { return m.Labelled && o.Selects(s.cfg.Site, m.MachineInfo) }
	if o.Single().URL == "" {
		members = withUsualHub(members, selects)
	}
	candidates := slices.DeleteFunc(slices.Clone(members), func(m wire.Member) bool { return m.Silent || !selects(m) })
	at := func(addr wire.Addr) func(wire.Member) bool { return func(m wire.Member) bool { return m.Addr == addr } }
	const ownTurns = 4
	switch own := slices.IndexFunc(members, at(s.cfg.Self.Addr)); {
	case len(candidates) == 0:
		return wire.Member{}
	case slices.ContainsFunc(members, at(last)):
		return members[slices.IndexFunc(members, at(last))]
	case failed && own >= 0 && rand.N(ownTurns) == 0:
		return members[own]
	}
	return candidates[rand.N(len(candidates))]
}

// withUsualHub leaves out the members whose hub name is not that of most, so that no such machine decides what the others keep.
// It leaves out none if an order selects only such machines.
func withUsualHub(members []wire.Member, selects func(wire.Member) bool) []wire.Member {
	counts := map[string]int{}
	for _, m := range members {
		if m.Hub != "" {
			counts[m.Hub]++
		}
	}
	if len(counts) < 2 {
		return members
	}
	usual := slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b string) int { return cmp.Compare(counts[a], counts[b]) })
	others := slices.DeleteFunc(slices.Clone(members), func(m wire.Member) bool { return m.Hub != usual && !m.Silent })
	if !slices.ContainsFunc(others, selects) {
		return members
	}
	return others
}

// send has a scout make one look, and records what it sees meanwhile. It returns the last reply.
func (s *scouts) send(ctx context.Context, scout wire.Member, o registry.Order) wire.OrderReply {
	for {
		reply, _, err := s.fleet.CallOrders(ctx, scout.Addr, wire.OrderCall{Look: o.Key()})
		if ctx.Err() != nil {
			return reply
		}
		for i := range reply.Sightings {
			reply.Sightings[i].Hub = scout.Hub
		}
		if err == nil {
			err = s.record(ctx, o, reply.Sightings)
		}
		if err != nil {
			reply = wire.OrderReply{Trouble: err.Error()}
		}
		if reply.Trouble != "" {
			s.setTrouble(o.Key(), jobs.Clip(fmt.Sprintf("on %s: %s", scout.Addr, reply.Trouble)))
		} else if !reply.Pending {
			s.setTrouble(o.Key(), "")
		}
		if !reply.Pending {
			return reply
		}
	}
}

// record puts what a scout has seen into the table. A record replaces the whole list of a target's versions, so one that has earlier
// versions is made only from a table that is up to date. This node may have been replaced as the coordinator without knowing it.
func (s *scouts) record(ctx context.Context, o registry.Order, sightings []wire.Snapshot) error {
	var records [][]byte
	sighted := func(t *registry.Table) { records = t.Sighted(s.cfg.Site, o, sightings, time.Now()) }
	if s.fleet.Read(sighted); len(records) > 0 && o.Newest > 1 {
		ctx, cancel := context.WithTimeout(ctx, catchUpTime)
		defer cancel()
		unanswered, _, err := s.fleet.CatchUp(ctx, func(string) {})
		if err != nil || ctx.Err() != nil || slices.Contains(unanswered, s.cfg.Site) {
			return errcode.New(errcode.Unavailable, "a new version has been seen, and is recorded once the site's voters answer")
		}
		s.fleet.Read(sighted)
	}
	s.fleet.Learn(records...)
	return nil
}

func (s *scouts) setTrouble(key uint64, trouble string) {
	s.guard.Lock()
	defer s.guard.Unlock()
	if s.trouble[key] = trouble; trouble == "" {
		delete(s.trouble, key)
	}
}

func (s *scouts) troubleWith(key uint64) string {
	s.guard.Lock()
	defer s.guard.Unlock()
	return s.trouble[key]
}

// serveLook starts a look unless one is under way, and waits a while for its outcome.
func (s *scouts) serveLook(ctx context.Context, key uint64) wire.OrderReply {
	s.guard.Lock()
	maps.DeleteFunc(s.looks, func(_ uint64, l *look) bool { return !l.reply.Pending && time.Since(l.ended) > sightingLife })
	l, running := s.looks[key]
	if !running {
		l = &look{key: key, reply: wire.OrderReply{Pending: true}, done: make(chan struct{})}
		s.looks[key] = l
	}
	s.guard.Unlock()
	if !running {
		select {
		case s.requests <- l:
		case <-ctx.Done():
			s.finish(l, ctx.Err(), false)
		}
	}
	select {
	case <-l.done:
	case <-time.After(answerTime):
	}
	s.guard.Lock()
	defer s.guard.Unlock()
	if !l.reply.Pending {
		delete(s.looks, key)
	}
	return l.reply
}

// look asks the origin. No repository's trouble keeps another from being seen.
func (s *scouts) look(ctx context.Context, l *look) {
	var o registry.Order
	var known bool
	if s.fleet.Read(func(t *registry.Table) { o, known = t.Order(l.key) }); !known || o.Ended {
		s.finish(l, errcode.New(errcode.Unavailable, "it has not heard of the order yet"), false)
		return
	}
	targets, unlisted := s.targets(ctx, o)
	var lookups errgroup.Group
	lookups.SetLimit(maxLookups)
	for _, target := range targets {
		lookups.Go(func() error { return s.lookUp(ctx, l, o, target) })
	}
	problem := cmp.Or(unlisted, lookups.Wait())
	_, many := o.Organisation()
	s.finish(l, problem, many && unlisted == nil || problem != nil && !errcode.From(problem).Passing())
}

// lookUp adds a target's version to a look. A repository of an organisation that is in trouble is left for the next look, once that is due.
func (s *scouts) lookUp(ctx context.Context, l *look, o registry.Order, target source.Target) error {
	ctx, cancel := context.WithTimeout(ctx, lookTime)
	defer cancel()
	var troubled atomic.Bool
	if _, many := o.Organisation(); many {
		due := time.AfterFunc(max(o.Interval, StallTime), func() {
			if troubled.Load() {
				cancel()
			}
		})
		defer due.Stop()
	}
	listing, remembered, err := s.host.ResolveOrder(ctx, target, "", func(reason string) {
		troubled.Store(reason != "")
		s.guard.Lock()
		defer s.guard.Unlock()
		l.reply.Trouble = jobs.Clip(reason)
	})
	if ctx.Err() != nil || err == nil && remembered { // An old listing must never roll the site back.
		return errcode.New(errcode.Unavailable, "the origin is failing, so the newest version of %s is not known", target)
	}
	if err == nil {
		s.guard.Lock()
		defer s.guard.Unlock()
		l.reply.Sightings = append(l.reply.Sightings, wire.SnapshotOf(target, listing))
	}
	return err
}

func (s *scouts) finish(l *look, problem error, answered bool) {
	s.guard.Lock()
	defer s.guard.Unlock()
	if l.reply, l.ended = (wire.OrderReply{Sightings: l.reply.Sightings, Answered: answered}), time.Now(); problem != nil {
		l.reply.Trouble = jobs.Clip(problem.Error())
	}
	close(l.done)
}

// targets returns what to look up for an order. Of an organisation, that is only what has changed by the hub's list.
func (s *scouts) targets(ctx context.Context, o registry.Order) (targets []source.Target, _ error) {
	ctx, cancel := context.WithTimeout(ctx, lookTime)
	defer cancel()
	org, many := o.Organisation()
	if !many {
		return []source.Target{o.Single()}, nil
	}
	repos, err := s.host.Repositories(ctx, org, "")
	for _, repo := range repos {
		target, member := org.Member(repo.Name)
		dormant := !repo.Modified.IsZero() && repo.Modified.Before(o.Dormant)
		unseen := repo.Private && !repo.Created.IsZero() && repo.Created.Before(o.Earliest)
		if !member || dormant || unseen || o.Skipped.Has(repo.Name) {
			continue
		}
		s.fleet.Read(func(t *registry.Table) {
			if !t.IsHead(s.cfg.Site, o, wire.Snapshot{Target: target, Commit: repo.Commit}) {
				targets = append(targets, target)
			}
		})
	}
	return targets, err
}

package orders

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

const (
	// reviewPause spaces the reviews while there is any goal, since a fetch that stalls sends no signal.
	reviewPause = 2 * time.Second
	// StallTime is how long a version may make no progress before another gets its turn.
	StallTime = 10 * time.Second
	// What has failed is tried again after firstRetry, and then after twice as long each time, up to lastRetry.
	firstRetry, lastRetry = time.Second, time.Minute
)

// copies decides which versions the orders have this machine keep, and when it stops. Package keep does the keeping.
//
// A version that is no longer wanted stays kept while it stands in for a newer one that is still on its way. So a machine
// that has had N whole versions goes on having N, unless their room is all that the newer one lacks. Where fewer than N fit,
// the newest have the room. A fetch that a newer version overtakes goes on while it makes progress, or a machine that is slower than
// the publisher would finish none.
type copies struct {
	*Service
	// kept has a copy for each of byID that has a record or has been tried. Its owner is the same ID.
	kept    *keep.Group
	records *keep.Records[stored]
	wake    chan struct{}
	workers sync.WaitGroup
	// caughtUp gets a value once the table is up to date. Then run sets current, and reads its goals again.
	catchingUp sync.Once
	caughtUp   chan struct{}
	current    bool

	guard sync.Mutex // guards what follows, and the copies' fields; never held during I/O
	byID  map[uint64]*orderedCopy
	aims  []goal // as of the last review
}

// orderedCopy is one version that is kept, or being fetched, for one order.
type orderedCopy struct {
	// stored has no files until they have been listed. They are protected from then on.
	stored
	// state is as of the last review, so that one review's decisions agree with each other.
	state keep.State
	// unexplained is set if the copy is from before the start, and no goal has needed it since.
	unexplained bool
	// outdated is set while the disk has another Rank or Relieved. SaveProblem is why the last attempt to save the record has failed.
	outdated    bool
	saveProblem error
	task        Task // of the last fetch
	// older has the IDs of the copies whose room it may take, oldest first. The first standIns of them are no longer wanted.
	older    []uint64
	standIns int
	// pressed is how many of those it has turned out to need, at least. They are evicted only if that makes it fit.
	pressed int
}

// rivals returns the IDs of the copies that have to give up their room when this one is next tried.
func (k *orderedCopy) rivals() []uint64 { return k.older[:min(k.pressed, len(k.older))] }

func openCopies(s *Service) *copies {
	c := &copies{Service: s, wake: make(chan struct{}, 1), caughtUp: make(chan struct{}, 1), byID: map[uint64]*orderedCopy{}}
	c.kept = s.cfg.Keeper.NewGroup(keep.Policy{
		MaxRetryPause: lastRetry, Changed: c.wake,
		Remedy: "that ends once what a standing order covers has been listed again, or `kettle unkeep` has ended the order",
	})
	c.records = keep.NewRecords[stored](c.kept, recordFolder)
	c.load()
	return c
}

// run keeps the copies in line with the table, until ctx ends.
func (c *copies) run(ctx context.Context) {
	defer c.workers.Wait()
	c.workers.Go(func() { c.kept.Run(ctx) })
	for id := range c.where(func(uint64, *orderedCopy) bool { return true }) {
		c.kept.Look(id, 0) // A copy that has lost files must end no stand-in, and must not be reported as done.
	}
	for ctx.Err() == nil {
		goals, changed := c.goals(func(o registry.Order) bool { return o.Selects(c.cfg.Site, c.cfg.Self) })
		stopFollowing := c.follow(goals)
		for again := true; again; {
			c.load()
			c.review(ctx, goals)
			c.record(ctx)
			signal(c.news)
			var due <-chan time.Time
			if len(goals) > 0 || c.Unread() != nil {
				due = time.After(reviewPause)
			}
			select {
			case <-c.wake:
			case <-due:
			case <-c.caughtUp:
				c.current, again = true, false
			case <-changed:
				again = false
			case <-ctx.Done():
				again = false
			}
		}
		stopFollowing()
	}
}

// follow is [Config.Follow] for the targets of some goals.
func (c *copies) follow(goals []goal) (stop func()) {
	var stops []func()
	for _, g := range goals {
		if _, many := g.order.Organisation(); !many && c.cfg.Follow != nil {
			stops = append(stops, c.cfg.Follow(g.order.Single(), source.Filter{Include: g.order.Include, Exclude: g.order.Exclude}))
		}
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// where returns the records of the copies that pass a test, by ID. Only run adds and removes copies, so they are still there
// when it next takes the lock.
func (c *copies) where(test func(id uint64, k *orderedCopy) bool) map[uint64]stored {
	c.guard.Lock()
	defer c.guard.Unlock()
	found := map[uint64]stored{}
	for id, k := range c.byID {
		if test(id, k) {
			found[id] = k.stored
		}
	}
	return found
}

// record brings the disk into line with the last review. What fails is tried again after the next.
func (c *copies) record(ctx context.Context) {
	c.kept.Erase()
	due := func(id uint64, k *orderedCopy) bool {
		return (k.state.Whole || k.state.Shared) && (k.outdated || !c.records.Saved(id))
	}
	for id, record := range c.where(due) {
		err := c.records.Save(ctx, id, record)
		c.guard.Lock()
		k := c.byID[id]
		k.outdated, k.saveProblem = err != nil || k.Relieved != record.Relieved, err
		c.guard.Unlock()
	}
}

// review starts the fetches that are due, and releases the copies that no goal needs.
func (c *copies) review(ctx context.Context, goals []goal) {
	c.guard.Lock()
	defer c.guard.Unlock()
	for id, k := range c.byID {
		c.observe(id, k)
	}
	c.aims = goals
	needed := map[uint64]bool{}
	for _, g := range goals {
		for _, id := range c.pursue(g) {
			needed[id] = true
		}
	}
	roomFreed := false
	for id, k := range c.byID {
		if needed[id] {
			k.unexplained = false
		} else if !k.unexplained || c.trustsTable(ctx) {
			c.kept.Release(id)
			delete(c.byID, id)
			roomFreed = roomFreed || k.state.Recorded
		}
	}
	for id, k := range c.byID {
		if roomFreed && k.state.LacksRoom {
			c.kept.RetryNow(id)
			signal(c.wake)
		}
	}
}

// observe reads a copy's state, and learns from an attempt that has ended since the last time. The caller holds guard.
func (c *copies) observe(id uint64, k *orderedCopy) {
	s := c.kept.State(id)
	switch {
	case s.Attempts == k.state.Attempts:
	case s.Problem == nil:
		k.Arrived, k.pressed = time.Now(), 0
	case s.Shared:
		k.Arrived = cmp.Or(k.Arrived, time.Now())
	case s.LacksRoom && k.pressed < len(k.older):
		k.pressed = max(k.pressed+1, k.standIns)
		c.kept.RetryNow(id)
		s.Due = true
	}
	if k.state = s; s.Displaced { // It counts as never having arrived.
		k.Arrived = time.Time{}
	}
}

// fetch starts to get a copy's files. The caller holds guard.
func (c *copies) fetch(order registry.Order, task Task, id uint64) {
	k := c.byID[id]
	lastProblem := k.state.Problem
	var rivals []uint64
	if errcode.Is(lastProblem, errcode.NoSpace) {
		rivals = k.rivals()
	}
	c.kept.Ensure(id, keep.Request{Source: func(ctx context.Context, attempt *keep.Attempt) error {
		err := c.host.Get(ctx, task, attempt.Waiting, func(listing source.Listing, files []source.Entry, fetch keep.Fetch) error {
			listed := task.record(listing, files)
			c.guard.Lock()
			k.Title, k.ID, k.Files, k.Listed = listed.Title, listed.ID, listed.Files, listed.Listed
			c.guard.Unlock()
			return attempt.Secure(ctx, listed.Contents(), fetch, rivals...)
		})
		log := c.cfg.Log.With("by", order.By, "release", task.Target, "version", task.Commit)
		if err == nil {
			log.Info("keeping a release for a standing order")
		} else if ctx.Err() == nil && lastProblem == nil {
			log.Warn("cannot keep a release for a standing order", "error", err)
		}
		return err
	}})
	k.task, k.state.Fetching, k.state.Idle = task, true, 0
}

// failure returns why a copy's last attempt has failed, unless the next has got any bytes since.
func failure(s keep.State) error {
	if s.Fetching && s.Held > 0 {
		return nil
	}
	return s.Problem
}

// standing is how far this machine is with one goal.
type standing struct {
	goal
	wire.Progress
}

// progress describes each order that selects this machine.
func (c *copies) progress() (all []standing) {
	c.guard.Lock()
	defer c.guard.Unlock()
	for _, g := range c.aims {
		p := wire.Progress{Phase: wire.Done}
		for _, task := range g.tasks {
			c.addTo(&p, g.id(task))
		}
		p.Size = min(p.Size, wire.MaxProgress)
		p.Held, p.Why = min(p.Held, p.Size), jobs.Clip(p.Why)
		all = append(all, standing{g, p})
	}
	return all
}

// addTo counts a copy in the progress of its order. A failure outranks a wait, and a newer version an older one. The caller holds guard.
func (c *copies) addTo(p *wire.Progress, id uint64) {
	s := c.kept.State(id)
	p.Size, p.Held = p.Size+s.Size, p.Held+min(s.Held, s.Size)
	problem := failure(s)
	if s.Whole {
		problem = c.byID[id].saveProblem
	}
	switch {
	case p.Phase == wire.Failed, s.Whole && c.records.Saved(id):
	case problem != nil:
		p.Phase, p.Why = wire.Failed, problem.Error()
	default:
		p.Phase, p.Why = wire.Working, cmp.Or(p.Why, s.Waiting)
	}
}

// Listings returns the public listings of the whole releases that are kept by identifier. It does no I/O.
func (s *Service) Listings() map[manifest.Hash]source.Listing {
	listings := map[manifest.Hash]source.Listing{}
	listable := func(id uint64, k *orderedCopy) bool {
		return k.isAnonymous() && !k.Title.Private && s.copies.kept.State(id).Recorded
	}
	for _, record := range s.copies.where(listable) {
		l := source.Listing{Files: record.Files, Taken: record.Arrived}
		if record.Listed != nil {
			l.Files = record.Listed
		}
		if id, _ := l.ReleaseID(); id == record.ID || record.isLoneFile() {
			listings[record.ID] = l
		}
	}
	return listings
}

// Status counts the orders that select this node, and warns of those that it has failed. Any user may read both.
func (s *Service) Status() (counts status.Orders, warnings []string) {
	for _, p := range s.copies.progress() {
		counts.Standing++
		counts.Lacking += p.Size - p.Held
		if p.Phase != wire.Done {
			counts.Behind++
		}
		if errcode.Is(p.unclear, errcode.Corrupt) {
			warnings = append(warnings, fmt.Sprintf("this machine keeps every version that its order may mean, since %v", p.unclear))
		}
		if p.Phase != wire.Failed {
			continue
		}
		counts.Failed++
		if p.private() {
			p.order.Target, p.Why = hidden, askOperator
		}
		warnings = append(warnings, fmt.Sprintf("this machine cannot keep %s as ordered: %s", p.order.Target, p.Why))
	}
	if err := s.Unread(); err != nil {
		warnings = append(warnings, err.Error())
	}
	return counts, warnings
}

package orders

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

const (
	// checkPause spaces the looks at whether the store still has the files.
	checkPause = 2 * time.Second
	// StallTime is how long a version may make no progress before another gets its turn.
	StallTime = 10 * time.Second
	// A version that has failed is tried again after firstRetry, and then after twice as long each time, up to lastRetry.
	firstRetry, lastRetry = time.Second, time.Minute
)

// copies are the versions that the orders have this machine keep.
//
// A version that is no longer wanted stays kept while it stands in for a newer one that is still on its way. So a machine
// that has had N whole versions goes on having N, unless their room is all that the newer one lacks. Where fewer than N fit,
// the newest have the room. A fetch that a newer version overtakes goes on while it makes progress, or a machine that is slower than
// the publisher would finish none.
type copies struct {
	*Service
	disk    disk
	wake    chan struct{}
	workers sync.WaitGroup
	// caughtUp gets a value once the table is up to date. Then run sets current, and reads its goals again.
	catchingUp sync.Once
	caughtUp   chan struct{}
	current    bool

	guard sync.Mutex // guards what follows, and the copies' fields; never held during I/O
	byID  map[uint64]*orderedCopy
	aims  []goal // as of the last review
	// unread has the error of each record that could not be loaded, and unlisted that of their folder. Only run changes them.
	unread   map[uint64]error
	unlisted error
}

// orderedCopy is one version that is kept, or being fetched, for one order.
type orderedCopy struct {
	// stored has no files until they have been listed. They are protected from then on.
	stored
	// whole is set while the store has every file, where nobody can save over it, and saved while the disk has the record.
	whole, saved bool
	// unexplained is set if it is from before the start, and no goal has needed it since.
	unexplained bool
	// shared is set if the last fetch left every file in the store, but found no room to give them inodes of their own. They
	// are kept, but the order is not met.
	shared   bool
	reranked bool               // is set while the disk has another Rank or Relieved
	cancel   context.CancelFunc // is set while it is being fetched
	task     Task               // of the last fetch
	// older has the IDs of the copies whose room it may take, oldest first. The first standIns of them are no longer wanted.
	older    []uint64
	standIns int
	// pressed is how many of those it has turned out to need, at least. They are evicted only if that makes it fit.
	pressed int
	// yielded is set once a newer copy has been allowed to evict this one. If it then loses a file, it counts as never having arrived.
	yielded bool
	keys    map[source.Key]bool // an index of Files, made on first use
	// audit is the last that was made for a machine which drains.
	audit *audit

	held    map[string]int64 // by path
	waiting map[string]string
	moved   time.Time
	// problem is why the last attempt failed. The next is due at retryAt.
	problem error
	backoff time.Duration
	retryAt time.Time
}

// lacksRoom reports whether the version has turned out not to fit, and is not being tried again just now.
func (k *orderedCopy) lacksRoom() bool {
	return k.cancel == nil && !k.whole && errcode.Is(k.problem, errcode.NoSpace)
}

// protects reports whether the copy's files are kept.
func (k *orderedCopy) protects() bool {
	return k.Files != nil && (k.saved || k.shared || !k.lacksRoom())
}

func (k *orderedCopy) has(key source.Key) bool {
	if k.keys == nil {
		k.keys = make(map[source.Key]bool, len(k.Files))
		for _, e := range k.Files {
			k.keys[e.Key] = true
		}
	}
	return k.keys[key]
}

// rivals returns the IDs of the copies that have to give up their room when this one is next tried.
func (k *orderedCopy) rivals() []uint64 { return k.older[:min(k.pressed, len(k.older))] }

func openCopies(s *Service) *copies {
	c := &copies{Service: s, disk: diskIn(s.cfg), wake: make(chan struct{}, 1), byID: map[uint64]*orderedCopy{}}
	c.caughtUp = make(chan struct{}, 1)
	c.load()
	return c
}

// run keeps the copies in line with the table and the store, until ctx ends.
func (c *copies) run(ctx context.Context) {
	defer c.workers.Wait()
	c.inspect(c.host.Shares) // No record says so. Once a kept file has an inode of its own, the store shares it no more.
	for ctx.Err() == nil {
		goals, changed := c.goals(func(o registry.Order) bool { return o.Selects(c.cfg.Site, c.cfg.Self) })
		for again := true; again; {
			c.load()
			c.inspect(func(files []source.Entry) bool { return !c.host.Has(files) })
			c.record(ctx, c.review(ctx, goals))
			signal(c.news)
			var check <-chan time.Time
			if len(goals) > 0 || c.Unread() != nil {
				check = time.After(checkPause)
			}
			select {
			case <-c.wake:
			case <-check:
			case <-c.caughtUp:
				c.current, again = true, false
			case <-changed:
				again = false
			case <-ctx.Done():
				again = false
			}
		}
	}
}

// where returns the records of the copies that pass a test, by ID. Only run adds and removes copies, so they are still there
// when it next takes the lock.
func (c *copies) where(test func(*orderedCopy) bool) map[uint64]stored {
	c.guard.Lock()
	defer c.guard.Unlock()
	found := map[uint64]stored{}
	for id, k := range c.byID {
		if test(k) {
			found[id] = k.stored
		}
	}
	return found
}

// inspect finds the copies that have a flaw, and so are not whole.
func (c *copies) inspect(flawed func([]source.Entry) bool) {
	for id, record := range c.where(func(k *orderedCopy) bool { return k.whole }) {
		if flawed(record.Files) {
			c.guard.Lock()
			k := c.byID[id]
			if k.whole = false; k.yielded {
				k.Arrived = time.Time{}
			}
			c.guard.Unlock()
		}
	}
}

// record brings the disk into line with the copies. What fails is tried again after the next review.
func (c *copies) record(ctx context.Context, ended []uint64) {
	for _, id := range ended {
		c.disk.remove(id)
	}
	for id, record := range c.where(func(k *orderedCopy) bool { return (k.whole || k.shared) && (!k.saved || k.reranked) }) {
		err := c.host.WithRoom(ctx, len(record.Files), func() error { return c.disk.save(id, record) })
		c.guard.Lock()
		k := c.byID[id]
		if k.reranked = err != nil; !k.saved && k.whole {
			k.problem = err
		}
		k.saved = k.saved || err == nil
		c.guard.Unlock()
	}
}

// review starts the fetches that are due, and ends the copies that no goal needs. It returns those of them that are on the disk.
func (c *copies) review(ctx context.Context, goals []goal) (ended []uint64) {
	c.guard.Lock()
	defer c.guard.Unlock()
	c.aims = goals
	needed := map[uint64]bool{}
	for _, g := range goals {
		for _, id := range c.pursue(ctx, g) {
			needed[id] = true
		}
	}
	ended = c.settleUnread(ctx, needed)
	for id, k := range c.byID {
		if needed[id] {
			k.unexplained = false
			c.startAudit(ctx, k)
			continue
		} else if k.unexplained && !c.trustsTable(ctx) {
			continue
		}
		if delete(c.byID, id); k.cancel != nil {
			k.cancel()
		}
		if k.saved {
			ended = append(ended, id)
		}
	}
	for _, k := range c.byID {
		if len(ended) > 0 && k.lacksRoom() {
			k.retryAt = time.Time{}
			signal(c.wake)
		}
	}
	return ended
}

// stopFetches cancels the fetches of some copies, and reports whether any has yet to give its room back. The caller holds guard.
func (c *copies) stopFetches(ids []uint64) (running bool) {
	for _, id := range ids {
		if k := c.byID[id]; k.cancel != nil {
			k.cancel()
			running = true
		}
	}
	return running
}

// fetch starts to get a copy's files. The caller holds guard.
func (c *copies) fetch(ctx context.Context, order registry.Order, task Task, k *orderedCopy) {
	ctx, cancel := context.WithCancel(ctx)
	k.cancel, k.moved, k.task = cancel, time.Now(), task
	k.held, k.waiting = map[string]int64{}, map[string]string{}
	c.workers.Go(func() {
		defer signal(c.wake)
		defer cancel()
		err := c.host.Get(ctx, task, observer{c, k, task})
		c.guard.Lock()
		files := k.Files
		c.guard.Unlock()
		shared := errcode.Is(err, errcode.NoSpace) && files != nil && c.host.Has(files)
		c.guard.Lock()
		defer c.guard.Unlock()
		log := c.cfg.Log.With("by", order.By, "release", task.Target, "version", task.Commit)
		switch {
		case err == nil:
			k.Arrived, k.backoff, k.pressed, k.yielded = time.Now(), 0, 0, false
			log.Info("keeping a release for a standing order")
		case ctx.Err() == nil && k.problem == nil:
			log.Warn("cannot keep a release for a standing order", "error", err)
		}
		if k.shared = shared; shared && k.Arrived.IsZero() {
			k.Arrived = time.Now()
		}
		if errcode.Is(err, errcode.NoSpace) && !shared && k.pressed < len(k.older) {
			k.pressed = max(k.pressed+1, k.standIns)
		} else if err != nil {
			k.backoff = min(max(2*k.backoff, firstRetry), lastRetry)
			k.retryAt = time.Now().Add(k.backoff/2 + rand.N(k.backoff/2))
		}
		k.whole, k.problem = err == nil, err
		k.cancel, k.held, k.waiting = nil, nil, nil
	})
}

// observer implements Observer for one fetch.
type observer struct {
	*copies
	copy *orderedCopy
	task Task
}

func (o observer) Listed(listing source.Listing, files []source.Entry) (yielding []inventory.Release) {
	listed := o.task.record(listing, files)
	o.guard.Lock()
	defer o.guard.Unlock()
	k := o.copy
	k.Title, k.ID, k.Files, k.Listed, k.keys = listed.Title, listed.ID, listed.Files, listed.Listed, nil
	for _, id := range k.rivals() {
		if rival := o.byID[id]; rival != nil && rival.protects() && errcode.Is(k.problem, errcode.NoSpace) {
			yielding, rival.yielded = append(yielding, rival.release()), true
		}
	}
	return yielding
}

func (o observer) Progress(f status.File) {
	o.guard.Lock()
	defer o.guard.Unlock()
	k := o.copy
	if k.cancel == nil {
		return
	}
	if f.Held > k.held[f.Path] {
		k.held[f.Path], k.moved, k.problem = f.Held, time.Now(), nil
	}
	if k.waiting[f.Path] = f.Waiting; f.Waiting == "" {
		delete(k.waiting, f.Path)
	}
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
			c.byID[g.id(task)].addTo(&p)
		}
		p.Size = min(p.Size, wire.MaxProgress)
		p.Held, p.Why = min(p.Held, p.Size), jobs.Clip(p.Why)
		all = append(all, standing{g, p})
	}
	return all
}

// addTo counts a copy in the progress of its order. A failure outranks a wait, and a newer version an older one.
func (k *orderedCopy) addTo(p *wire.Progress) {
	for _, e := range k.Files {
		if p.Size += e.Key.Size; k.whole {
			p.Held += e.Key.Size
		} else {
			p.Held += k.held[e.Path]
		}
	}
	switch {
	case p.Phase == wire.Failed, k.whole && k.saved:
	case k.problem != nil:
		p.Phase, p.Why = wire.Failed, k.problem.Error()
	case len(k.waiting) > 0 && p.Why == "":
		p.Phase, p.Why = wire.Working, slices.Min(slices.Collect(maps.Values(k.waiting)))
	default:
		p.Phase = wire.Working
	}
}

// Kept returns the releases that the orders have this node keep. It does no I/O.
func (s *Service) Kept() (releases []inventory.Release) {
	for _, record := range s.copies.where((*orderedCopy).protects) {
		releases = append(releases, record.release())
	}
	return releases
}

// Keeps reports whether one of those has a file, or may have. It does no I/O.
func (s *Service) Keeps(key source.Key) bool {
	return s.Unread() != nil || len(s.copies.where(func(k *orderedCopy) bool { return k.protects() && k.has(key) })) > 0
}

// Listings returns the public listings of the whole releases that are kept by identifier. It does no I/O.
func (s *Service) Listings() map[manifest.Hash]source.Listing {
	listings := map[manifest.Hash]source.Listing{}
	for _, record := range s.copies.where(func(k *orderedCopy) bool { return k.saved && k.isAnonymous() && !k.Title.Private }) {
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

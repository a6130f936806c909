package keep

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

const (
	firstRetryPause = time.Second
	// maxFirstReadings is how many isolated copies from before the start are read at once.
	maxFirstReadings = 2
	// turnTime is how long one of those holds up the next, since a damaged one may wait for other machines.
	turnTime = 30 * time.Second
)

// Source finds a copy's files, and passes them to [Attempt.Secure], perhaps more than once. The copy is whole if it returns nil.
// It runs on a goroutine of the group, and may block.
type Source func(ctx context.Context, attempt *Attempt) error

// Fetch pulls a copy's files into the store. It calls sealed for each file once that is verified, and those calls do not overlap.
// For an isolated copy it must have read the file back from the disk by then.
type Fetch func(ctx context.Context, progress func(status.File), sealed Sealed) error

// Sealed takes a file that has just been verified.
type Sealed = func(e source.Entry, record storage.Record, path string) error

// Attempt is one try at making a copy whole.
type Attempt struct {
	group  *Group
	copy   *keptCopy
	cancel context.CancelFunc
	// takesTurn is set for the first reading of a copy from before the start, which nobody has asked for.
	takesTurn bool
	// stamps and rivals are those of the last call of Secure. Only the attempt's goroutine uses them.
	stamps map[source.Key]time.Time
	rivals []Owner

	// The rest is guarded by the group's mu. The maps are by path, and heldBytes is the sum of held.
	held      map[string]int64
	heldBytes int64
	reasons   map[string]string
	// roomReason says which readers hold the room that the attempt is waiting for.
	roomReason string
}

// startAttempt runs a source. The caller holds mu.
func (g *Group) startAttempt(c *keptCopy, src Source) {
	ctx, cancel := context.WithCancel(g.ctx)
	a := &Attempt{
		group: g, copy: c, cancel: cancel, takesTurn: c.inherited && g.policy.Isolated,
		held: map[string]int64{}, reasons: map[string]string{},
	}
	if c.attempts == 0 { // A retry says nothing about the copies that may be waiting behind this one.
		g.moved = time.Now()
	}
	c.attempt, c.inherited, c.moved = a, false, time.Now()
	g.workers.Go(func() {
		defer signal(g.policy.Changed)
		defer cancel()
		err := src(ctx, a)
		for _, rival := range a.rivals { // Nobody may see this copy whole, and an evicted one whole too.
			g.Look(rival, 0)
		}
		a.finish(err)
	})
}

// finish records the outcome.
func (a *Attempt) finish(err error) {
	g, c := a.group, a.copy
	g.mu.Lock()
	contents := c.contents
	g.mu.Unlock()
	onlyShared := !g.policy.Isolated && errcode.Is(err, errcode.NoSpace) && contents != nil && g.Store.Has(contents.Files)

	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	c.attempt, c.attempts, c.problem, c.ended, c.looked = nil, c.attempts+1, err, now, now
	if c.whole, c.shared = err == nil, onlyShared; c.whole || c.shared {
		c.promised, c.displaced = c.isRecorded(), false
	}
	if err != nil {
		g.delayRetry(c)
		return
	}
	c.stamps, c.pause, c.yielded = a.stamps, 0, false
	if g.policy.Isolated {
		c.verified = now
	}
}

// delayRetry doubles a copy's pause, and picks a time in its second half, so that machines do not retry together. The caller holds mu.
func (g *Group) delayRetry(c *keptCopy) {
	c.pause = min(max(2*c.pause, firstRetryPause), g.policy.MaxRetryPause)
	c.retryAt = time.Now().Add(c.pause/2 + rand.N(c.pause/2+1))
}

// Waiting says why the source is waiting for the list of files. An empty reason ends the wait.
func (a *Attempt) Waiting(reason string) { a.progress(status.File{Waiting: reason}) }

func (a *Attempt) awaitRoom(reason string) {
	a.group.mu.Lock()
	defer a.group.mu.Unlock()
	a.roomReason = reason
}

func (a *Attempt) progress(f status.File) {
	a.group.mu.Lock()
	defer a.group.mu.Unlock()
	if more := f.Held - a.held[f.Path]; more > 0 {
		a.held[f.Path], a.heldBytes = f.Held, a.heldBytes+more
		a.group.advance(a.copy)
	}
	if a.reasons[f.Path] = f.Waiting; f.Waiting == "" {
		delete(a.reasons, f.Path)
	}
}

// firstReason returns the first of the reasons to wait, in sorted order. The caller holds mu.
func (a *Attempt) firstReason() (first string) {
	for _, reason := range a.reasons {
		first = min(cmp.Or(first, reason), reason)
	}
	return first
}

// Secure protects some files, reserves their room, fetches them, and gives each an inode of its own. If they cannot all fit,
// it evicts nothing. The rivals are other copies of the group, which may be evicted if that makes these files fit.
func (a *Attempt) Secure(ctx context.Context, contents *Contents, fetch Fetch, rivals ...Owner) error {
	g, keys := a.group, source.Keys(contents.Files)
	yielding := a.protect(contents, rivals)
	if a.takesTurn && g.Store.Has(contents.Files) { // A copy that lacks files may have to wait for other machines.
		endTurn, err := a.awaitTurn(ctx)
		if err != nil {
			return err
		}
		defer endTurn()
	}
	releaseRoom, err := g.Store.Reserve(ctx, keys, yielding, a.awaitRoom)
	if a.awaitRoom(""); err != nil {
		return err
	}
	defer releaseRoom()
	defer g.watchWork(a.copy, keys)()
	if g.policy.Isolated {
		return a.fetchIsolated(ctx, fetch)
	}
	return a.fetchUnshared(ctx, contents.Files, fetch)
}

// protect gives the copy its contents, and returns the releases of the rivals that have any room to give.
func (a *Attempt) protect(contents *Contents, rivals []Owner) (yielding []inventory.Release) {
	g := a.group
	g.mu.Lock()
	defer g.mu.Unlock()
	a.copy.contents, a.rivals = contents, rivals
	for _, owner := range rivals {
		if rival := g.copies[owner]; rival != nil && rival.protects() {
			yielding, rival.yielded = append(yielding, rival.release(owner)), true
		}
	}
	return yielding
}

// awaitTurn returns once few enough other copies are being read. The wait does not count as idle time.
func (a *Attempt) awaitTurn(ctx context.Context) (end func(), _ error) {
	g := a.group
	setMoved := func(t time.Time) {
		g.mu.Lock()
		defer g.mu.Unlock()
		a.copy.moved = t
	}
	setMoved(time.Time{})
	select {
	case g.turns <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	setMoved(time.Now())
	pass := sync.OnceFunc(func() { <-g.turns })
	timer := time.AfterFunc(turnTime, pass)
	return func() { timer.Stop(); pass() }, nil
}

func (a *Attempt) fetchIsolated(ctx context.Context, fetch Fetch) error {
	a.stamps = map[source.Key]time.Time{}
	return fetch(ctx, a.progress, func(e source.Entry, record storage.Record, _ string) (err error) {
		defer a.group.noteProgress(a.copy)
		a.stamps[e.Key], err = a.group.Store.Isolate(ctx, e.Key, record)
		return err
	})
}

// fetchUnshared fetches the files even if there is no room to unshare them, and then fails. No rival yields that room, since the
// sharing may end by itself.
func (a *Attempt) fetchUnshared(ctx context.Context, files []source.Entry, fetch Fetch) error {
	store := a.group.Store
	cannotUnshare := store.MakeRoomToUnshare(ctx, source.Keys(files))
	if cannotUnshare != nil && store.Has(files) { // They are not read again at every try.
		return cannotUnshare
	}
	err := fetch(ctx, a.progress, func(e source.Entry, _ storage.Record, _ string) error {
		if cannotUnshare != nil {
			return nil
		}
		return store.Unshare(ctx, e.Key)
	})
	return cmp.Or(err, cannotUnshare)
}

func (g *Group) noteProgress(c *keptCopy) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.advance(c)
}

// watchWork counts it as a copy's progress while the store is hashing or copying any of its files, until stop is called.
func (g *Group) watchWork(c *keptCopy, keys []source.Key) (stop func()) {
	worked, unwatch := g.Store.Watch(keys)
	done := make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		for tick := time.Tick(time.Second); ; {
			select {
			case <-done:
				return
			case <-tick:
				if worked() {
					g.noteProgress(c)
				}
			}
		}
	})
	return func() {
		close(done)
		watching.Wait()
		unwatch()
	}
}

package keep

import (
	"context"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// Owner names one copy within its group. It is also the name of the copy's records.
type Owner = uint64

// Policy is what all copies of a group have in common.
type Policy struct {
	// Isolated is for copies that other machines count on. Their files have no link outside the store, not even for a
	// read-only mount. Such a copy is whole only once this process has read it from the disk, and the disk is probed.
	Isolated bool
	// MaxRetryPause bounds the pause after a failed attempt, which starts at a second and doubles.
	MaxRetryPause time.Duration
	// Changed gets a value when the caller should read the states, and call Ensure again. It must have room for one value.
	Changed chan<- struct{}
	// Remedy ends the error for a record that cannot be read. It says what the record is for, and what brings it back.
	Remedy string
}

// Contents is the files of a copy. Nobody changes it once a group has it.
type Contents struct {
	// Release names the files for `kettle ls`.
	Release inventory.Release
	Files   []source.Entry
	// Listed, if set, has all the files of a release of which the copy is a share.
	Listed []source.Entry
	size   int64
}

// NewContents returns some files under a name. The release's Paths must have the key of each file.
func NewContents(release inventory.Release, files []source.Entry) *Contents {
	c := &Contents{Release: release, Files: files}
	for _, e := range files {
		c.size += e.Key.Size
	}
	return c
}

// Request says what a copy is, and how to get it.
type Request struct {
	// Contents, if set, is protected at once. Otherwise the protection begins when Source calls [Attempt.Secure].
	Contents *Contents
	Source   Source
}

// Group is the copies of one caller. It is safe for concurrent use, and calls none of its caller's code while it holds a lock.
// So the caller may hold its own lock around every method that does not block.
type Group struct {
	Config
	policy    Policy
	scrubSoon func()

	ctx     context.Context // ends with Run
	stop    context.CancelFunc
	workers sync.WaitGroup

	// turns has a value for each copy from before the start that is having its first reading.
	turns chan struct{}
	// writing is held while a record is read, written or erased. It is taken before mu.
	writing sync.Mutex

	mu     sync.Mutex // guards what follows, and each copy's fields; never held during I/O
	copies map[Owner]*keptCopy
	// added is closed and replaced whenever a copy is added.
	added chan struct{}
	// unlisted has the error of each folder of records that cannot be listed. Any file may be kept meanwhile.
	unlisted map[*folder]error
	// obsolete has the records of released copies that are still on the disk.
	obsolete map[recordID]bool
	// moved is when any copy last got further.
	moved time.Time
	disk  diskHealth
}

// keptCopy is one set of files that is kept, or is being fetched in order to be.
type keptCopy struct {
	// contents is nil until the files are known.
	contents *Contents
	// records has an entry for each folder that has, or may have, a record of the copy.
	records map[*folder]recordState
	// unread is why one of those records could not be read. While contents is nil too, any file may be the copy's.
	unread error
	// inherited is set for a copy from before the start, until its first look or attempt.
	inherited bool

	// whole is set while the store has every file, and no user can overwrite any.
	whole bool
	// shared is set if the last attempt left every file in the store, and found no room to unshare them.
	shared bool
	// stamps has each file's modification time while an isolated copy is whole. The map is replaced, and never changed.
	stamps map[source.Key]time.Time
	// promised is set once a record of the copy has been saved, unless the copy has since been displaced.
	promised bool
	// yielded is set once another copy has been allowed to evict this one, and displaced once this one has then lost a file.
	yielded, displaced bool

	// attempt is set while one runs, and stopCheck while the copy is being hashed. A check runs only for a whole copy.
	attempt   *Attempt
	stopCheck context.CancelFunc
	// attempts counts those that have ended, and problem is the error of the last.
	attempts int
	problem  error
	// No attempt starts before retryAt. Pause is the last pause, or zero after a success.
	retryAt time.Time
	pause   time.Duration

	// moved is when the copy last got further. It is zero while the copy waits for its turn, or has had no attempt.
	moved time.Time
	// looked is the time of the last look, and ended that at which the last attempt or check ended.
	looked, ended time.Time
	// verified is a time at which every byte was right on the disk, or zero.
	verified time.Time
}

func (c *keptCopy) lacksRoom() bool {
	return c.attempt == nil && !c.whole && errcode.Is(c.problem, errcode.NoSpace)
}

// protects reports whether the copy's files are kept. A copy that has never fitted must not keep room from others.
func (c *keptCopy) protects() bool {
	return c.contents != nil && (c.isRecorded() || c.shared || !c.lacksRoom())
}

func (c *keptCopy) isUnknown() bool { return c.contents == nil && c.unread != nil }

// NewGroup adds a group. Calls must not overlap with any use of the keeper. [Group.Run] must follow, unless the group only protects
// what its records list.
func (k *Keeper) NewGroup(policy Policy) *Group {
	g := &Group{
		Config: k.cfg, policy: policy, scrubSoon: k.ScrubSoon, added: make(chan struct{}), turns: make(chan struct{}, maxFirstReadings),
		copies: map[Owner]*keptCopy{}, unlisted: map[*folder]error{}, obsolete: map[recordID]bool{}, moved: time.Now(),
	}
	g.ctx, g.stop = context.WithCancel(context.Background())
	k.groups = append(k.groups, g)
	return g
}

// Run looks after the copies until ctx ends. It then stops every attempt, and waits for those.
func (g *Group) Run(ctx context.Context) {
	if g.policy.Isolated {
		g.workers.Go(func() { g.repeat(ctx, ProbePause, g.probe) })
	}
	defer context.AfterFunc(ctx, g.stop)() // A look may be waiting for the disk.
	g.repeat(ctx, lookPause, g.lookAtAll)
	g.mu.Lock() // No worker starts after this.
	g.stop()
	g.mu.Unlock()
	g.workers.Wait()
}

// repeat calls work after each pause. It rests while the group has nothing on the disk.
func (g *Group) repeat(ctx context.Context, pause time.Duration, work func()) {
	for g.awaitWork(ctx) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
			work()
		}
	}
}

// awaitWork reports false if ctx ends while the group has nothing to look after.
func (g *Group) awaitWork(ctx context.Context) bool {
	g.mu.Lock()
	idle, added := len(g.copies) == 0 && len(g.obsolete) == 0 && g.disk.failure == nil, g.added
	g.mu.Unlock()
	if idle {
		select {
		case <-ctx.Done():
		case <-added:
		}
	}
	return ctx.Err() == nil
}

// copyOf returns an owner's copy, which it adds if there is none. The caller holds mu.
func (g *Group) copyOf(owner Owner) *keptCopy {
	if g.copies[owner] == nil {
		g.copies[owner] = &keptCopy{records: map[*folder]recordState{}}
		close(g.added)
		g.added = make(chan struct{})
	}
	return g.copies[owner]
}

// Ensure starts an attempt to make an owner's copy whole, unless the copy is whole, an attempt is under way, or the last has just
// failed. It does not block.
//
// The group starts no attempt by itself, because the caller may want another copy to have the link and the room first.
// It signals Policy.Changed when a copy is no longer whole, and when a retry is due.
func (g *Group) Ensure(owner Owner, r Request) {
	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.copyOf(owner)
	if c.contents == nil {
		c.contents = r.Contents
	}
	if c.isDue() && g.ctx.Err() == nil {
		g.startAttempt(c, r.Source)
	}
}

func (c *keptCopy) isDue() bool { return !c.whole && c.attempt == nil && !time.Now().Before(c.retryAt) }

// Release ends an owner's copy. Its files are cache from now on, unless something else keeps them. It does not block:
// the records go at the next [Group.Erase], or within seconds.
func (g *Group) Release(owner Owner) {
	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.copies[owner]
	if c == nil {
		return
	}
	delete(g.copies, owner)
	c.loseWhole()
	if c.attempt != nil {
		c.attempt.cancel()
	}
	for f := range c.records {
		g.obsolete[recordID{f, owner}] = true
	}
}

// Interrupt cancels a copy's attempt, and reports whether the attempt has yet to give its room back. It does not block.
func (g *Group) Interrupt(owner Owner) (running bool) {
	g.with(owner, func(c *keptCopy) {
		if running = c.attempt != nil; running {
			c.attempt.cancel()
		}
	})
	return running
}

// RetryNow ends the pause after a copy's failed attempt, as when room has been made. It does not block.
func (g *Group) RetryNow(owner Owner) {
	g.with(owner, func(c *keptCopy) { c.retryAt = time.Time{} })
}

// Touch counts as progress of a copy, for a caller that has just asked more of it. It does not block.
func (g *Group) Touch(owner Owner) { g.with(owner, g.advance) }

// advance notes progress. The caller holds mu.
func (g *Group) advance(c *keptCopy) { c.moved, g.moved = time.Now(), time.Now() }

// with calls f under mu, if an owner has a copy.
func (g *Group) with(owner Owner, f func(*keptCopy)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if c := g.copies[owner]; c != nil {
		f(c)
	}
}

// Kept returns the releases that the group protects. While it returns an error too, no file may be removed. It does no I/O.
func (g *Group) Kept() (releases []inventory.Release, _ error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for owner, c := range g.copies {
		if c.protects() {
			releases = append(releases, c.release(owner))
		}
	}
	return releases, g.unread()
}

// release describes a copy that has contents. The caller holds mu.
func (c *keptCopy) release(owner Owner) inventory.Release {
	r := c.contents.Release
	r.Promised, r.Copy = c.promised, owner
	return r
}

// Keeps reports whether one of those releases has a file, or may have. It does no I/O.
func (g *Group) Keeps(key source.Key) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, c := range g.copies {
		if c.isUnknown() {
			return true
		} else if !c.protects() {
			continue
		}
		if _, has := c.contents.Release.Paths[key]; has {
			return true
		}
	}
	return len(g.unlisted) > 0
}

// Unread returns an error while the files of some copy are unknown, because its record cannot be read. It does no I/O.
func (g *Group) Unread() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.unread()
}

func (g *Group) unread() error {
	explain := func(cause error) error {
		return errcode.New(errcode.Disk, "nothing is removed while a record is damaged or cannot be read (%v); %s", cause, g.policy.Remedy)
	}
	for _, err := range g.unlisted {
		return explain(err)
	}
	for _, c := range g.copies {
		if c.isUnknown() {
			return explain(c.unread)
		}
	}
	return nil
}

// Package gc takes files off a node's disk: to make room for a pull, to stay
// within the store's limits, and when an operator says so. Package evict chooses
// the files, and the node says which are in use.
package gc

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	sweepPause = 30 * time.Second
	// roomPatience is how long a pull waits for neighbours to finish with the
	// files that it has to evict.
	roomPatience = 30 * time.Second
	roomPause    = 100 * time.Millisecond
	roomTries    = 10
	// stakeLife outlasts a pull's question to the fleet, and the eviction that follows.
	stakeLife = time.Minute
	// freeingTime is how long a filesystem gets to count a removed file's blocks as free.
	freeingTime = 2 * time.Second
	// A Surplus is sent again after keepPause, keepTries times: enough for a failover.
	keepPause = 250 * time.Millisecond
	keepTries = 12
)

// Config is a collector's settings.
type Config struct {
	// Data is the node's data folder, which has the pins, the holds and the notes on deliveries.
	Data string
	// Quota bounds the store, and KeepFree is the disk space to leave to others. Zero means none.
	Quota, KeepFree int64
	Store           *storage.Store
	Catalog         *catalog.Catalog
	// Published is nil for a store without published releases.
	Published Publications
	// Meaning, if set, says what else a name in a request may stand for.
	Meaning func(name string) inventory.Meaning
	Log     *slog.Logger
}

// Collector takes files off the disk. It is safe for concurrent use.
type Collector struct {
	cfg  Config
	host Host

	// duty is a mutex in the form of a channel, so that waiting for it can be cancelled. It is held while files are
	// chosen and removed, so that two pulls that need room do not count on evicting the same file.
	duty  chan struct{}
	pins  *pinFile // It is changed only on duty.
	asked uint64   // guarded by duty; the last Surplus's ID

	pinsTended bool // It belongs to the patrol.

	// pinsChanged wakes guardPins, which sets pinsAtRisk while it cannot unshare some pinned file.
	pinsChanged chan struct{}
	pinsAtRisk  atomic.Bool

	holds      *hold.Set
	deliveries deliveryNotes

	keeps                    chan *wire.Keep
	nudge                    chan struct{}
	evicted, evictedLastCopy atomic.Int64 // bytes
	quota, keepFree          atomic.Int64 // the limits in force
	promised                 atomic.Int64 // bytes of the quota; see Promise
	atStake                  *ttlcache.Cache[source.Key, struct{}]
	verifying                sync.Map // has the *chore of each verification under way
}

// New returns a collector, and holds its store to the limits.
func New(cfg Config, host Host) *Collector {
	g := &Collector{
		cfg: cfg, host: host, pins: newPinFile(cfg.Data, cfg.Catalog),
		deliveries: deliveryNotes{dir: filepath.Join(cfg.Data, "deliveries"), running: map[source.Key]int{}},
		duty:       make(chan struct{}, 1), keeps: make(chan *wire.Keep, keepTries), nudge: make(chan struct{}, 1),
		pinsChanged: make(chan struct{}, 1), atStake: ttlcache.New[source.Key, struct{}](),
	}
	g.holds = hold.Open(cfg.Data, cfg.Store, func(ctx context.Context, size int64) error {
		return g.WithRoomFor(ctx, size, func() error { return cfg.Store.Spare(size) })
	}, cfg.Log)
	g.storeLimits(cfg.Quota, cfg.KeepFree)
	return g
}

// SetLimits replaces Config.Quota and Config.KeepFree, and has the patrol apply them at once.
func (g *Collector) SetLimits(quota, keepFree int64) {
	g.storeLimits(quota, keepFree)
	select {
	case g.nudge <- struct{}{}:
	default:
	}
}

func (g *Collector) storeLimits(quota, keepFree int64) {
	g.cfg.Store.SetQuota(quota)
	g.cfg.Store.SetMargin(keepFree)
	g.quota.Store(quota)
	g.keepFree.Store(keepFree)
}

// Holds returns the node's holds. The host must count their files as wanted.
func (g *Collector) Holds() *hold.Set { return g.holds }

// Evicted returns the bytes evicted so far, and how many of them were in files that the coordinator had asked this node
// to keep.
func (g *Collector) Evicted() (all, kept int64) { return g.evicted.Load(), g.evictedLastCopy.Load() }

func (g *Collector) onDuty(ctx context.Context, job func() error) error {
	select {
	case g.duty <- struct{}{}:
		defer func() { <-g.duty }()
		return job()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Await returns once any removal that is under way has ended. Later removals respect whatever protected a file before
// the call.
func (g *Collector) Await(ctx context.Context) error {
	return g.onDuty(ctx, func() error { return nil })
}

// Patrol keeps the store within its limits until ctx ends.
func (g *Collector) Patrol(ctx context.Context) {
	var guard sync.WaitGroup
	defer guard.Wait()
	guard.Go(func() { g.guardPins(ctx) })
	for ctx.Err() == nil {
		pause := sweepPause
		if err := g.tendPins(ctx); err != nil && ctx.Err() == nil {
			g.cfg.Log.Warn("cannot keep the record of pins", "error", err)
		}
		var err error
		if g.quota.Load() > 0 || g.keepFree.Load() > 0 {
			err = g.onDuty(ctx, func() error { return g.sweep(ctx) })
		}
		if errors.Is(err, errNoCoordinator) {
			pause = time.Second
		} else if err != nil && ctx.Err() == nil {
			g.cfg.Log.Warn("cannot keep the store within its limits", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-g.nudge:
		case <-time.After(pause):
		}
	}
}

// sweep evicts what is over the limits. No pull is waiting for it, so it evicts nothing unless the coordinator has said
// which copies the site needs.
func (g *Collector) sweep(ctx context.Context) error {
	need, err := g.shortage()
	if err != nil || !need.Any() {
		return err
	}
	files, _, err := g.survey()
	if err != nil {
		return err
	}
	chosen, err := g.choose(ctx, files, need)
	if err != nil {
		return err
	}
	return g.evict(ctx, chosen, need)
}

// Open is like storage.Store.Open, but evicts files if it needs the room. It evicts nothing unless that makes enough
// room.
func (g *Collector) Open(ctx context.Context, key source.Key) (*storage.File, error) {
	var file *storage.File
	err := g.withRoom(ctx, key, func() (err error) {
		file, err = g.cfg.Store.Open(ctx, key)
		return err
	})
	return file, err
}

// Admit makes room as Open does, for a file that is open already.
func (g *Collector) Admit(ctx context.Context, key source.Key, file *storage.File) error {
	return g.withRoom(ctx, key, file.Admit)
}

// withRoom calls admit, and again after making room for key if it failed for lack of that.
func (g *Collector) withRoom(ctx context.Context, key source.Key, admit func() error) error {
	defer offer(g.nudge, struct{}{})
	refusal := admit()
	if !errcode.Is(refusal, errcode.NoSpace) {
		return refusal
	}
	for deadline, tries := time.Now().Add(roomPatience), 0; ; time.Sleep(roomPause) {
		var again bool
		err := g.onDuty(ctx, func() (err error) {
			// The files of a pull are refused together, and the first to get here makes room for them all.
			if err = admit(); !errcode.Is(err, errcode.NoSpace) {
				return err
			}
			if again, err = g.makeRoom(ctx, key, refusal); err == nil {
				err = admit()
				tries++ // Another pull may have taken the room.
				again = errcode.Is(err, errcode.NoSpace) && tries < roomTries
			}
			return err
		})
		if !again || time.Now().After(deadline) {
			return err
		}
	}
}

// shortage returns by how much the store would be over its limits, if it also had the given files.
func (g *Collector) shortage(keys ...source.Key) (need evict.Room, err error) {
	need.Quota, need.Disk, err = g.cfg.Store.Shortage(keys...)
	return need, err
}

// makeRoom evicts enough for key and the files that are being pulled with it. If it cannot, it evicts nothing and
// returns refusal with the reason added. It sets soon if there will be room once peers have finished reading some
// files.
func (g *Collector) makeRoom(ctx context.Context, key source.Key, refusal error) (soon bool, err error) {
	// Its pull may end at any moment, or withdraw its wants to make them again. Its files are then no longer in use or in
	// doubt, and its hold or its reservation has ended too, so that all which was learnt before is void.
	var keys, later []source.Key
	stillWanted := func() (err error) {
		if keys, later, err = g.host.Companions(key); err != nil || len(keys) > 0 {
			return err
		}
		stale := errcode.From(refusal)
		stale.Unsupplied = true // A pull that has asked for it since will ask again.
		return stale
	}
	if err := stillWanted(); err != nil {
		return false, err
	}
	if err := g.tidy(ctx); err != nil {
		return false, err
	}
	window, rest := keys, later
	peaks, err := g.peaks(window, rest)
	if err != nil {
		return false, err
	}
	chosen, need, soon, err := g.chooseFor(ctx, window, rest, peaks, refusal)
	if err = cmp.Or(stillWanted(), err); err != nil {
		return soon, err
	}
	return false, g.evict(ctx, chosen, need)
}

// WithRoomFor calls store, which adds a file of some size, and again after making room if it failed for lack of that.
func (g *Collector) WithRoomFor(ctx context.Context, size int64, store func() error) error {
	defer offer(g.nudge, struct{}{})
	unhashed := []source.Key{{Kind: source.SHA256, Size: size}}
	for tries := 0; ; tries++ { // A pull may take the room before store does.
		refusal := store()
		if !errcode.Is(refusal, errcode.NoSpace) || tries == roomTries {
			return refusal
		}
		err := g.onDuty(ctx, func() error {
			if err := g.tidy(ctx); err != nil {
				return err
			}
			chosen, need, _, err := g.chooseFor(ctx, unhashed, nil, nil, refusal)
			if err == nil && len(chosen) == 0 && tries > 0 {
				err = refusal
			}
			if err != nil {
				return err
			}
			return g.evict(ctx, chosen, need)
		})
		if err != nil {
			return err
		}
	}
}

// tidy takes back the room that nobody needs any more, so that a shortage is not overrated.
func (g *Collector) tidy(ctx context.Context) error {
	g.holds.List() // Holds that have ended may have copies of their own.
	return g.host.CloseAbandoned(ctx)
}

// chooseFor returns what makeRoom should evict, given all the files that need the room now, and those that their pull will ask
// for later.
func (g *Collector) chooseFor(ctx context.Context, keys, later []source.Key, peaks []peak, refusal error,
) (chosen []evict.File, need evict.Room, soon bool, err error) {
	need, err = g.shortage(keys...)
	if err != nil || !need.Any() {
		return nil, need, false, err
	}
	files, traded, err := g.survey()
	if err != nil {
		return nil, need, false, err
	}
	for _, p := range append(peaks, peak{keys, need}) {
		if soon, err := g.checkRoom(files, traded, p, refusal); err != nil {
			return nil, need, soon, err
		}
	}
	// Each eviction looks at every stored file, so this one makes room for the next window too if it can.
	ahead := slices.Concat(keys, later[:min(len(later), len(keys))])
	if more, err := g.shortage(ahead...); err == nil && len(later) > 0 {
		if _, lacking := evict.Choose(sparing(files, setOf(ahead)), more); !lacking.Any() {
			keys, need = ahead, more
		}
	}
	files = sparing(files, setOf(keys)) // Some may have been delivered already.
	chosen, err = g.choose(ctx, files, need)
	if err != nil && !errors.Is(err, errNoCoordinator) {
		return nil, need, false, err
	}
	if mayBeLast(chosen, err) {
		if uses, err := g.host.Uses(keys); err != nil {
			return nil, need, false, err
		} else if slices.ContainsFunc(uses, func(u Use) bool { return u.Unsupplied }) {
			return nil, need, false, g.holdBack(chosen)
		}
	}
	return chosen, need, false, nil
}

// mayBeLast reports whether what choose has returned may include the site's last copy of a file.
func mayBeLast(chosen []evict.File, err error) bool {
	return err != nil || slices.ContainsFunc(chosen, func(f evict.File) bool { return f.Kept })
}

// holdBack notes the files that would have been evicted, had it been certain that others can come.
func (g *Collector) holdBack(chosen []evict.File) error {
	g.atStake.DeleteExpired()
	for _, f := range chosen {
		g.atStake.Set(f.Key, struct{}{}, stakeLife)
	}
	return errUnsupplied
}

// AtStake reports whether a pull has lately waited to evict a file.
func (g *Collector) AtStake(key source.Key) bool { return g.atStake.Has(key) }

var errUnsupplied = &errcode.Error{
	Kind: errcode.NoSpace, Unsupplied: true, Message: "making room would evict a last copy, for files that may never come",
}

// noRoom adds to a refusal what keeps the space that eviction could not free.
func (g *Collector) noRoom(refusal error, files []evict.File, lacking evict.Room) error {
	space := inventory.DivideSpace(files, g.holds.List(), g.deliveries.current(files))
	if lacking.Disk <= 0 { // The quota does not mind users' copies.
		space.Delivered = 0
	}
	text := "eviction would leave this pull " + humanize.IBytes(uint64(max(lacking.Quota, lacking.Disk))) + " short"
	if obstacles := space.Obstacles(vfs.UserName); obstacles != "" {
		text += ", with " + obstacles
	}
	return errcode.New(errcode.NoSpace, "%v; %s (see `kettle ls`)", refusal, text)
}

// offer sends a value if there is room for it.
func offer[T any](c chan<- T, value T) {
	select {
	case c <- value:
	default:
	}
}

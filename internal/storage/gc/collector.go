// Package gc decides which of a node's files are kept and which are cache, and takes cache off its disk: to make room, to
// stay within the store's limits, and when an operator says so. Package evict chooses the files, and the node says which
// are in use.
package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/kept"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	sweepPause = 30 * time.Second
	// freeingTime is how long a filesystem gets to count a removed file's blocks as free.
	freeingTime = 2 * time.Second
	// keepPatience is how long the coordinator has to answer a Surplus: enough for a failover.
	keepPatience = 3 * time.Second
)

// Config is a collector's settings.
type Config struct {
	// Data is the node's data folder, which has the table of what is kept, the holds and the notes on deliveries.
	Data string
	// Quota bounds the store, and KeepFree is the disk space to leave to others. Zero means none.
	Quota, KeepFree int64
	Store           *storage.Store
	Catalog         *catalog.Catalog
	// Published is nil for a store without published releases.
	Published Publications
	// Closed, if set, reports whether the name of a listing that was public has been refused since.
	Closed func(catalog.Item) bool
	// Unbound, if set, reports whether a file has come for an addition or a publish that has not succeeded.
	Unbound func(source.Key) bool
	// Meaning, if set, says what else a name in a request may stand for.
	Meaning func(name string) inventory.Meaning
	// Streamers, if set, returns the machines whose streams are using files of this one.
	Streamers func() []wire.Addr
	// Drained, if set, reports whether the machine is being retired.
	Drained func() bool
	Log     *slog.Logger
	// FS is the filesystem of Data. Nil means the machine's own.
	FS vfs.FS
}

// Collector takes files off the disk. It is safe for concurrent use.
type Collector struct {
	cfg  Config
	host Host

	// duty is a mutex in the form of a channel, so that waiting for it can be cancelled. It is held while files are
	// chosen and removed, so that two pulls that need room do not count on evicting the same file.
	duty chan struct{}
	kept *kept.Table // It is changed only on duty.
	// awaitingReaders is since when room has been waiting for neighbours. It is guarded by duty.
	awaitingReaders time.Time
	imports         imports

	// keptChanged wakes guardKept, which sets atRisk while it cannot unshare some file.
	keptChanged chan struct{}
	atRisk      atomic.Bool

	// expected is the time by which a file that is only lingering will be free.
	expected atomic.Pointer[time.Time]

	holds        *hold.Set
	damagedHolds sync.Map // has the ID of each hold whose last check found a bad file
	deliveries   deliveryNotes

	nudge, evictedSome       chan struct{}
	evicted, evictedLastCopy atomic.Int64 // bytes
	quota, keepFree          atomic.Int64 // the limits in force
	verifying                sync.Map     // has the *chore of each verification under way
}

// New returns a collector, and holds its store to the limits.
func New(cfg Config, host Host) *Collector {
	g := &Collector{
		cfg: cfg, host: host, imports: imports{byUser: map[*storage.Need]bool{}},
		deliveries: deliveryNotes{dir: filepath.Join(cfg.Data, "deliveries")},
		duty:       make(chan struct{}, 1), nudge: make(chan struct{}, 1),
		keptChanged: make(chan struct{}, 1), evictedSome: make(chan struct{}, 1),
	}
	g.kept = kept.Open(kept.Config{FS: cmp.Or[vfs.FS](cfg.FS, vfs.OS{}), Data: cfg.Data, Stored: cfg.Store.Keys, Changed: cfg.Catalog.Keep})
	cfg.Store.Protection = g.protection
	g.holds = hold.Open(cfg.Data, cfg.Store, func(ctx context.Context, size int64) error {
		return g.WithRoomFor(ctx, size, func() error { return cfg.Store.Spare(size) })
	}, cfg.Log)
	cfg.Store.OnDamage = g.holds.Doubt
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

// Evicted returns the bytes evicted so far, and how many of them were in the site's last copies.
func (g *Collector) Evicted() (all, last int64) { return g.evicted.Load(), g.evictedLastCopy.Load() }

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
	guard.Go(func() { g.guardKept(ctx) })
	guard.Go(func() { g.cfg.Store.KeepIndex(ctx) })
	guard.Go(func() { g.retryPacks(ctx) })
	guard.Go(func() { g.holds.Guard(ctx, g.noteBadHold) })
	evicted, tidied := g.evictedSome, make(chan struct{}, 1) // The first is nil while the catalog is being tidied.
	for ctx.Err() == nil {
		g.forgetEndedHolds()
		pause := sweepPause
		err := g.onDuty(ctx, func() error {
			g.repack(ctx, false)
			g.cfg.Store.KeepBallast()
			return nil
		})
		if g.quota.Load() > 0 || g.keepFree.Load() > 0 {
			err = g.onDuty(ctx, func() error { return g.sweep(ctx) })
		}
		if errors.Is(err, errNoCoordinator) {
			pause = time.Second
		} else if err != nil && ctx.Err() == nil {
			g.cfg.Log.Warn("cannot keep the store within its limits", "error", err)
		}
		for due := time.After(pause); due != nil; {
			select {
			case <-ctx.Done():
				return
			case <-g.nudge:
				due = nil
			case <-due:
				due = nil
			case <-evicted:
				evicted = nil
				guard.Go(func() { g.tidyCatalog(ctx); tidied <- struct{}{} })
			case <-tidied:
				evicted = g.evictedSome
			}
		}
	}
}

// sweep evicts what is over the limits. No pull is waiting for it, so it evicts nothing unless the coordinator has said
// which copies the site needs.
func (g *Collector) sweep(ctx context.Context) error {
	need, err := g.squeezeFor(ctx, g.cfg.Store.Excess)
	if err != nil || !need.Any() {
		return err
	}
	files, err := g.survey()
	if err != nil {
		return err
	}
	whole := indivisible(g.cfg.Store.Indivisible())
	whole.protect(files)
	chosen, err := g.choose(ctx, forEviction(files), need)
	if err != nil {
		return err
	}
	return g.evict(ctx, whole.complete(chosen, files), need, nil)
}

// Warnings says what is wrong with the pins, additions and holds. It does not wait for the disk.
func (g *Collector) Warnings() (warnings []string) {
	if trouble := g.kept.Trouble(); trouble != "" {
		warnings = append(warnings, trouble)
	}
	if packs := g.cfg.Store.UnreadPacks(); packs > 0 {
		warnings = append(warnings, fmt.Sprintf("this machine's disk fails to read %d of its packs of small files, so those files "+
			"count as missing; the packs are kept and tried again, and the daemon's log names them", packs))
	}
	if g.atRisk.Load() {
		warnings = append(warnings, "saving over a delivered or added file would destroy a kept one, which the node has failed to copy; "+
			"its log says which and why")
	}
	if lost := g.holds.Lost(); lost > 0 {
		warnings = append(warnings, fmt.Sprintf("the records of %d held folders are lost, so those stay; the daemon's log names them, "+
			"and root may delete each that nobody uses", lost))
	}
	for range g.damagedHolds.Range {
		return append(warnings, "a file in a held folder has gone bad, and a job may have read it; it cannot be opened until the node "+
			"has replaced it, which may need a `kettle path` of that release; the log names the file, and `kettle verify` then ends this warning")
	}
	return warnings
}

// offer sends a value if there is room for it.
func offer[T any](c chan<- T, value T) {
	select {
	case c <- value:
	default:
	}
}

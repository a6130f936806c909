package gc

import (
	"context"
	"errors"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// The store takes imports whatever the quota, since it learns their keys only by reading them. So those who import ask here:
// before, whether eviction could make the room, and afterwards, to have it made.

// Promise is quota that is set aside for files that are about to be imported. Only one goroutine may use it.
type Promise struct {
	g      *Collector
	bytes  int64
	spared func() []source.Key
	evicts bool
}

// Stored gives back the room of a file that now counts by itself.
func (p *Promise) Stored(size int64) {
	size = min(size, p.bytes)
	p.bytes -= size
	p.g.promised.Add(-size)
}

// Evicts reports whether the files will need an eviction to fit in the quota.
func (p *Promise) Evicts() bool { return p.evicts }

// End gives back the rest.
func (p *Promise) End() { p.Stored(p.bytes) }

// PromiseQuota fails unless eviction could bring the store within its quota, while it has the given files and those of other
// promises, and keeps those that spared returns. It evicts nothing. The caller must end the promise.
func (g *Collector) PromiseQuota(ctx context.Context, keys []source.Key, spared func() []source.Key) (*Promise, error) {
	p := &Promise{g: g, spared: spared}
	return p, g.fitQuota(ctx, keys, p)
}

// HasPromised reports whether any quota is set aside.
func (g *Collector) HasPromised() bool { return g.promised.Load() > 0 }

// MeetQuota brings the store within its quota, and spares the given files. If it cannot, it evicts nothing.
func (g *Collector) MeetQuota(ctx context.Context, keys []source.Key) error {
	return g.fitQuota(ctx, keys, nil)
}

// CheckDiskFor fails unless eviction could make the room on the disk to copy some files in. Kept says that each
// needs an inode of its own. It evicts nothing, and reports whether that will be needed.
func (g *Collector) CheckDiskFor(ctx context.Context, keys []source.Key, kept bool) (evicts bool, _ error) {
	const ledgers = 2 * blockSize
	var bytes int64
	for key := range setOf(keys) {
		if !g.cfg.Store.Has(key) || kept && g.cfg.Store.Exposed(key) {
			bytes += blocksOf([]source.Key{key}) + ledgers
		}
	}
	if short, err := g.shortage(); err != nil || bytes == 0 || short.Disk+bytes <= 0 {
		return false, err
	}
	return true, g.onDuty(ctx, func() error {
		if err := g.tidy(ctx); err != nil {
			return err
		}
		files, traded, err := g.survey()
		if err != nil {
			return err
		}
		short, err := g.shortage()
		if err != nil {
			return err
		}
		refusal := errcode.New(errcode.NoSpace, "the disk that holds %s must take %s more, beside any --keep-free",
			g.cfg.Data, humanize.IBytes(uint64(bytes)))
		if soon, err := g.checkRoom(files, traded, peak{keys, evict.Room{Disk: short.Disk + bytes}}, refusal); !soon {
			return err
		}
		return nil
	})
}

// fitQuota evicts, unless it is given a promise to make.
func (g *Collector) fitQuota(ctx context.Context, keys []source.Key, promise *Promise) error {
	if g.quota.Load() == 0 {
		return nil
	}
	return g.onDuty(ctx, func() (err error) {
		defer func() {
			if err != nil && promise != nil { // The next on duty must not count it.
				promise.End()
			}
		}()
		if err := g.tidy(ctx); err != nil {
			return err
		}
		short, err := g.shortage(keys...)
		need := evict.Room{Quota: short.Quota}
		if promise != nil {
			for key := range setOf(keys) {
				if !g.cfg.Store.Has(key) {
					promise.bytes += key.Size
				}
			}
			need.Quota += g.promised.Add(promise.bytes) - promise.bytes
		}
		if err != nil || !need.Any() {
			return err
		}
		files, traded, err := g.survey()
		if err != nil {
			return err
		}
		if promise != nil { // A file that the survey found unused has been noted by now.
			keys = slices.Concat(keys, promise.spared())
		}
		refusal := errcode.New(errcode.NoSpace, "these files would pass the --quota of %s", humanize.IBytes(uint64(g.quota.Load())))
		if soon, err := g.checkRoom(files, traded, peak{keys, need}, refusal); err != nil && !soon {
			return err
		} else if promise != nil {
			promise.evicts = true
			return nil
		}
		chosen, err := g.choose(ctx, sparing(files, setOf(keys)), need) // The patrol takes what peers are still reading.
		if err != nil && !errors.Is(err, errNoCoordinator) {
			return err
		}
		return g.evict(ctx, chosen, need)
	})
}

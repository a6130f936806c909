package gc

import (
	"context"
	"errors"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// The store takes imports whatever the quota, since it learns their keys only by reading them. So those who import ask here:
// before, whether eviction could make the room, and afterwards, to have it made.

// CheckQuota fails unless eviction could bring the store within its quota, while it has the given files. It evicts nothing.
func (g *Collector) CheckQuota(ctx context.Context, keys []source.Key) error {
	return g.fitQuota(ctx, keys, false)
}

// MeetQuota is CheckQuota, but also evicts.
func (g *Collector) MeetQuota(ctx context.Context, keys []source.Key) error {
	return g.fitQuota(ctx, keys, true)
}

func (g *Collector) fitQuota(ctx context.Context, keys []source.Key, now bool) error {
	if g.quota.Load() == 0 {
		return nil
	}
	return g.onDuty(ctx, func() error {
		if err := g.tidy(ctx); err != nil {
			return err
		}
		short, err := g.shortage(keys...)
		need := evict.Room{Quota: short.Quota}
		if err != nil || !need.Any() {
			return err
		}
		files, traded, err := g.survey()
		if err != nil {
			return err
		}
		refusal := errcode.New(errcode.NoSpace, "these files would pass the --quota of %s", humanize.IBytes(uint64(g.quota.Load())))
		if soon, err := g.checkRoom(files, traded, peak{keys, need}, refusal); err != nil && !soon {
			return err
		} else if !now {
			return nil
		}
		chosen, err := g.choose(ctx, sparing(files, setOf(keys)), need) // The patrol takes what peers are still reading.
		if err != nil && !errors.Is(err, errNoCoordinator) {
			return err
		}
		return g.evict(ctx, chosen, need)
	})
}

package node

import (
	"context"
	"log/slog"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/fetch"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// leases carries out the leases that the coordinator grants to this node. Each is a run of pieces to fetch from the
// origin, on a goroutine of its own.
type leases struct {
	loop      *coreLoop
	fetcher   *fetch.Fetcher
	openFiles *openFiles
	wants     *wants
	counters  *counters
	log       *slog.Logger
	running   map[wire.LeaseID]context.CancelFunc
}

func newLeases(l *coreLoop, f *fetch.Fetcher, s *openFiles, w *wants, t *counters, log *slog.Logger) *leases {
	return &leases{loop: l, fetcher: f, openFiles: s, wants: w, counters: t, log: log, running: map[wire.LeaseID]context.CancelFunc{}}
}

// Fetch implements core.Host.
func (l *leases) Fetch(lease wire.Lease) {
	sl, x := l.openFiles.slots[lease.Key], l.wants.best(lease.Key)
	var suspects []int
	if lease.Audit && lease.Source == nil {
		x, suspects = l.wants.secondOpinion(lease.Key)
	}
	var layer []manifest.Hash
	if lease.Audit {
		layer = l.loop.core.TakeLayer(lease.Key)
	}
	if lease.Source != nil {
		// A helper sends no token, not even its own callers'.
		x = &want{location: helperLocation(lease.Source), source: lease.Source.From, route: &route{}}
	}
	ctx, cancel := context.WithCancel(storage.WithPartSizes(sl.ctx, l.openFiles.partSizes(lease.Key, false)))
	l.running[lease.ID] = cancel
	hasOrigin := x != nil && x.hasOrigin()
	if hasOrigin {
		x.route.fetching++
	}
	l.loop.Work(func() {
		ret := wire.Return{ID: lease.ID}
		if err := l.prepare(sl, lease); err != nil {
			ret.Problem = errcode.From(err)
		} else if hasOrigin {
			ret = l.fetcher.Run(ctx, fetch.Job{
				Lease: lease, Location: x.location, Token: x.token, File: sl.file, Suspects: suspects, Layer: layer,
				Fetched: func(piece int) { l.fetchedInto(sl, piece, x) },
				Audited: func(before int) {
					sl.file.SetAudited(before)
					l.openFiles.conclude(sl, func() { l.loop.core.Audited(sl.key, before) })
				},
			})
			if throttled(ret) {
				ret.Credential = x.credential
			}
		}
		late := ctx.Err() != nil || ret.Crawled
		cancel()
		l.loop.Post(func() {
			if why := ret.Problem; why != nil {
				l.counters.counts.FailedLeases++
				l.log.Info("a lease failed", "key", lease.Key, "first", lease.First, "count", lease.Count, "error", why)
			}
			if hasOrigin {
				x.route.fetching--
			}
			if hasOrigin && !diskFailed(ret) {
				if lease.Source == nil {
					l.wants.paused(x, ret.Problem)
				}
				ret.Problem = l.wants.tried(x, ret.Problem, late)
			}
			l.end(sl, lease, ret)
		})
	})
}

func (l *leases) fetched(sl *slot, piece int) {
	l.counters.receive(sl, status.Bytes{Origin: sl.key.Layout().Length(piece)})
	l.loop.core.Fetched(sl.key, piece)
}

func (l *leases) end(sl *slot, lease wire.Lease, ret wire.Return) {
	delete(l.running, lease.ID)
	l.counters.counts.OriginWasted += ret.Wasted
	if diskFailed(ret) {
		l.openFiles.broke(sl, ret.Problem)
	}
	if lease.Audit && l.openFiles.slots[sl.key] == sl {
		l.openFiles.Seal(sl.key)
	}
	l.loop.core.Returned(ret)
}

func diskFailed(ret wire.Return) bool {
	return ret.Problem != nil && (ret.Problem.Kind == errcode.Disk || ret.Problem.Kind == errcode.NoSpace)
}

func throttled(ret wire.Return) bool {
	return ret.Problem != nil && ret.Problem.Kind == errcode.Throttled
}

// Abort implements core.Host.
func (l *leases) Abort(id wire.LeaseID) {
	if cancel := l.running[id]; cancel != nil {
		cancel()
	}
}

func (l *leases) abortAll() {
	for _, cancel := range l.running {
		cancel()
	}
}

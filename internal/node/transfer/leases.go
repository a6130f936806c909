package transfer

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/fetch"
	"github.com/kettle-swarm/kettle/internal/pack"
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
	running   map[wire.LeaseID]runningLease
}

type runningLease struct {
	wire.Lease
	slot   *slot
	by     *Want // nil if nobody wants the file any more
	cancel context.CancelFunc
}

// proofPatience is how long a lease may go on after its file has come in another way, and is private elsewhere. The lease
// shows what its source serves, and spares a comparison those pieces.
const proofPatience = 10 * time.Second

func newLeases(l *coreLoop, s *openFiles, w *wants, t *counters, log *slog.Logger) *leases {
	return &leases{loop: l, openFiles: s, wants: w, counters: t, log: log, running: map[wire.LeaseID]runningLease{}}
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
		x = NewWant(Request{Location: helperLocation(lease.Source), Source: lease.Source.From})
	}
	ctx, cancel := context.WithCancel(storage.WithPartSizes(sl.ctx, l.openFiles.partSizes(lease.Key)))
	l.running[lease.ID] = runningLease{lease, sl, x, cancel}
	hasOrigin := x != nil && x.hasOrigin()
	if hasOrigin {
		x.route.fetching++
	}
	l.loop.Work(func() {
		ret := wire.Return{ID: lease.ID}
		if err := cmp.Or(l.prepare(sl, lease), l.markPack(lease.Key, x)); err != nil {
			ret.Problem = errcode.From(err)
		} else if hasOrigin {
			ret = l.fetcher.Run(ctx, fetch.Job{
				Lease: lease, Location: x.Location, Token: x.Token, File: sl.file, Suspects: suspects, Layer: layer,
				Packed:    x.Packed,
				Salvage:   func(table pack.Table, contents [][]byte) error { return l.salvage(sl, table, contents) },
				Fetched:   func(piece int) { l.fetchedInto(sl, piece, x) },
				Waiting:   func(before int) { l.openFiles.conclude(sl, func() { l.loop.core.ReadAhead(sl.key, before) }) },
				Overtaken: func(piece int, hash manifest.Hash) { sl.provenance.note(piece, x.Source, hash) },
				Audited: func(before int) {
					sl.file.SetAudited(before)
					l.openFiles.conclude(sl, func() { l.loop.core.Audited(sl.key, before) })
				},
			})
			if throttled(ret) {
				ret.Credential = x.Credential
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
	switch r, running := l.running[id]; {
	case !running:
	case l.proves(r):
		time.AfterFunc(proofPatience, r.cancel)
	default:
		r.cancel()
	}
}

// proves reports whether a lease is worth finishing although all its pieces are here; see proofPatience.
func (l *leases) proves(r runningLease) bool {
	if r.Audit || r.by == nil || r.Bytes() > wire.InFlight || !l.openFiles.private.PrivateElsewhere(r.Key, r.by.Source) {
		return false
	}
	for piece := r.First; piece < r.First+r.Count; piece++ {
		if _, held := r.slot.file.Claim(piece); !held {
			return false
		}
	}
	return true
}

func (l *leases) abortAll() {
	for _, r := range l.running {
		r.cancel()
	}
}

package jobs

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// jobLapse is how long a job goes on after its order was last renewed. It is longer than a change of coordinator takes,
// and short enough that the fleet stops soon after the command is killed.
const jobLapse = time.Minute

// lossPause spaces a finished job's looks at whether its files are still whole.
const lossPause = 250 * time.Millisecond

// maxJobs leaves room for jobs whose orders have ended but not yet lapsed, besides the current ones.
const maxJobs = 4 * wire.MaxOrders

// job is the node's work on one order. The loop owns it, except for the status in the field job, which Worker.mu
// guards.
type job struct {
	job      *jobs.Job
	watchdog *time.Timer
	cancel   context.CancelFunc
}

// obey starts, renews or stops the job for an order. It reports whether the order has a job.
func (c *Worker) obey(order wire.Order) bool {
	e := c.jobs[order.ID]
	if order.Withdrawn {
		if e != nil {
			e.cancel()
		}
		return false
	}
	if e != nil {
		e.watchdog.Reset(jobLapse)
		return true
	}
	if len(c.jobs) == maxJobs {
		return false
	}
	ctx, cancel := context.WithCancel(c.loop.Context())
	e = &job{job: jobs.NewJob(time.Now(), order.ID), watchdog: time.AfterFunc(jobLapse, cancel), cancel: cancel}
	c.jobs[order.ID] = e
	c.cfg.Log.Info("carrying out a command", "by", order.By, "command", "prefetch", "release", order.Named(), "version", order.Commit)
	c.loop.Work(func() {
		if err := c.run(ctx, order, e.job); err != nil && ctx.Err() == nil {
			c.cfg.Log.Warn("a prefetch failed", "target", order.Pinned(), "error", err)
			c.locked(func(now time.Time) { e.job.Fail(now, err.Error()) })
			c.announce()
		}
		<-ctx.Done() // The outcome is reported for as long as the order stands.
		e.watchdog.Stop()
		c.loop.Post(func() { delete(c.jobs, order.ID) })
	})
	return true
}

// run carries an order out. After it succeeds it keeps the files reserved until ctx ends. Otherwise later downloads
// could evict them while the job is still reported as done. One that turns out damaged is fetched again.
func (c *Worker) run(ctx context.Context, order wire.Order, job *jobs.Job) error {
	return WithToken(ctx, order, func(token string, from *origin.Credential) error { return c.fetch(ctx, order, token, job, from) })
}

// WithToken calls use with the daemon's own token, or with none if the order needs none.
func WithToken(ctx context.Context, order wire.Order, use func(token string, from *origin.Credential) error) error {
	credential := origin.CredentialFor(source.Address{Target: order.Named()})
	if !order.Private && order.Objects == "" {
		return use("", credential) // Tokens stay out of it, since the hub is asked once for each that differs.
	}
	return credential.Use(ctx, func(token string) error {
		if token == "" {
			return errcode.New(errcode.Denied,
				"the repository is private, and this daemon has no token; give it HF_TOKEN or HF_TOKEN_PATH, or for a registry DOCKER_CONFIG")
		}
		return use(token, credential)
	})
}

// fetch is run, with one token.
func (c *Worker) fetch(ctx context.Context, order wire.Order, token string, job *jobs.Job, from *origin.Credential) error {
	listing, want, err := List(ctx, c.host.Resolve, order, token, func(reason string) {
		c.locked(func(time.Time) { job.Wait(reason) })
	})
	if err != nil {
		return err
	}
	release := c.host.Reserve(want)
	defer release()
	c.locked(func(now time.Time) { job.Want(now, want) })
	for {
		err = c.host.Fetch(ctx, RememberedAs(order, listing, c.host.HubName()), listing, want, token,
			func(f status.File) {
				from.Holds(f.Key, f.Held)
				c.locked(func(now time.Time) { job.Update(now, f) })
			},
			func(e source.Entry, _ storage.Record, _ string) error {
				c.locked(func(now time.Time) { job.Sealed(now, e.Path) })
				return nil
			})
		if err != nil {
			return err
		}
		c.announce()
		if !c.awaitLoss(ctx, want) {
			return nil
		}
		c.locked(job.Lose)
	}
}

// awaitLoss returns true once the store no longer has all of some files, or false when ctx ends.
func (c *Worker) awaitLoss(ctx context.Context, files []source.Entry) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(lossPause):
		}
		if !c.host.Has(files) {
			return true
		}
	}
}

// RememberedAs returns the target under which a machine with some hub name remembers an order's listing. That is the branch only if
// the machine's own hub has said what the branch means.
func RememberedAs(order wire.Order, listing source.Listing, hub string) source.Target {
	if order.Hub != "" && order.Hub != hub && listing.Origin() == source.HubOrigin && listing.Published == nil && order.Commit != "" {
		return order.Pinned()
	}
	return order.Named()
}

// Resolver is [Host.Resolve].
type Resolver func(ctx context.Context, target source.Target, token string, waiting func(reason string)) (source.Listing, bool, error)

// List returns an order's listing, and the files that it chooses.
func List(ctx context.Context, resolve Resolver, order wire.Order, token string, waiting func(reason string),
) (listing source.Listing, want []source.Entry, err error) {
	listing, _, err = resolve(ctx, order.Pinned(), token, waiting)
	if order.Target.Origin() == source.RegistryOrigin && errcode.Is(err, errcode.RevisionNotFound) { // Some find a manifest only by its tag.
		if named, _, again := resolve(ctx, order.Named(), token, waiting); again == nil && named.Commit == order.Commit {
			listing, err = named, nil
		}
	}
	if err != nil {
		return listing, nil, err
	}
	if order.Objects != "" && listing.ObjectsSum() != order.Target.ID {
		return listing, nil, errcode.New(errcode.Changed, "%s is not as it was when the prefetch began; "+
			"run it again, and check that every daemon uses the same store", order.Objects)
	}
	// The listing will be remembered under the branch, for when the hub is down. So it must be dated by when the
	// order's issuer looked the branch up, and not by now.
	if !order.Taken.IsZero() {
		listing.Taken = order.Taken
	}
	filter := source.Filter{Include: order.Include, Exclude: order.Exclude}
	if want, err = filter.Choose(listing.Files), listing.Refuse(filter); err == nil && len(want) == 0 {
		err = errcode.New(errcode.FileNotFound, "no file matches; check that this node's --hub has the same repository")
	}
	return listing, want, err
}

// Package jobs is a node's part in prefetching and in the live view of the fleet. A Worker records the node's pulls,
// reports them when the coordinator polls, and runs the prefetch jobs that the polls bring. A Console sends an
// operator's prefetch orders and surveys to the coordinators.
package jobs

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Host is what a Worker needs of its node.
type Host interface {
	// HubName returns the name under which the node shares the hub's listings.
	HubName() string
	// Resolve pins a target to a listing, and tells waiting what holds it up.
	Resolve(ctx context.Context, target source.Target, token string, waiting func(reason string),
	) (listing source.Listing, remembered bool, err error)
	// Fetch gets the wanted files of a listing, and calls sealed as each is proven.
	Fetch(ctx context.Context, target source.Target, listing source.Listing, want []source.Entry, token string,
		update func(status.File), sealed func(e source.Entry, r storage.Record, path string) error) error
	// Has reports whether the store has all of some files, as far as it knows.
	Has(files []source.Entry) bool
	// Reserve keeps files from being evicted until release is called.
	Reserve(files []source.Entry) (release func())
	// Received returns the bytes received so far. Only the loop calls it.
	Received() status.Bytes
}

// Config is a job worker's settings.
type Config struct {
	// Fingerprint is a hash that is keyed with the fleet key.
	Fingerprint func(text string) [16]byte
	// Send passes a message to the coordinator. It is called on the loop.
	Send func(wire.Message)
	Log  *slog.Logger
}

// Worker answers job polls. The loop owns it, except where mu says otherwise.
type Worker struct {
	cfg  Config
	loop *loop.Queue
	host Host

	jobs                 map[uint64]*job
	polled               []uint64 // the orders of the last poll that have jobs
	surveyed             bool     // the last poll was also a survey
	origin, site, remote jobs.Meter

	// mu guards the logbook and every job, so that a pull's progress does not have
	// to wake the loop to be written down.
	mu      sync.Mutex
	logbook jobs.Logbook
}

// NewWorker returns a Worker that runs its jobs on l's worker goroutines.
func NewWorker(cfg Config, l *loop.Queue, host Host) *Worker {
	return &Worker{cfg: cfg, loop: l, host: host, jobs: map[uint64]*job{}}
}

func (c *Worker) locked(f func(now time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(time.Now())
}

// Status carries out a job poll's orders, and describes the node. Only the loop calls it.
func (c *Worker) Status(m *wire.JobPoll) *wire.JobReport {
	c.polled = nil
	for _, order := range m.Orders {
		if c.obey(order) {
			c.polled = append(c.polled, order.ID)
		}
	}
	c.surveyed = m.Survey
	return c.describe(m)
}

// announce describes the node without waiting for the next poll.
func (c *Worker) announce() {
	c.loop.Post(func() { c.cfg.Send(c.describe(&wire.JobPoll{Survey: c.surveyed})) })
}

func (c *Worker) describe(m *wire.JobPoll) *wire.JobReport {
	reply := &wire.JobReport{Received: c.host.Received()}
	c.locked(func(now time.Time) {
		reply.Rates = status.Bytes{
			Origin: c.origin.Read(now, reply.Received.Origin),
			Site:   c.site.Read(now, reply.Received.Site),
			Remote: c.remote.Read(now, reply.Received.Remote),
		}
		for _, id := range c.polled {
			if e := c.jobs[id]; e != nil {
				reply.Jobs = append(reply.Jobs, e.job.Describe(now))
			}
		}
		c.logbook.Fill(now, reply, m)
	})
	return reply
}

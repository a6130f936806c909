package jobs

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file is the operator's side of prefetch orders and of surveys, which feed the live view. The coordinator forgets
// both unless they are renewed, so the console keeps sending them, and collects the replies.

const (
	// renewPause spaces the renewals of an order or a survey.
	renewPause = 500 * time.Millisecond
	// summaryLife is how long a site's summary is shown, and kept, without a newer one.
	summaryLife = 6 * time.Second
	// maxStatuses bounds the job statuses that are queued for a slow command. Dropping one is harmless, since newer
	// ones follow.
	maxStatuses = 64
)

// Console sends a node's orders and surveys. The loop owns its summaries.
type Console struct {
	loop    *loop.Loop
	send    func(wire.Message)
	home    string
	remotes []string

	statuses  call.Inboxes[wire.JobStatus] // by order
	summaries map[string]*wire.Summary     // by site
	surveyed  time.Time
}

// NewConsole returns the console of a node in the site named home. It calls send, on the
// loop, with each message for the coordinator.
func NewConsole(l *loop.Loop, send func(wire.Message), home string, remotes []string) *Console {
	return &Console{
		loop: l, send: send, home: home, remotes: remotes,
		summaries: map[string]*wire.Summary{},
	}
}

// Heard takes a job status or a summary from the coordinator. Only the loop calls it.
func (c *Console) Heard(m wire.Message) {
	switch m := m.(type) {
	case *wire.JobStatus:
		c.statuses.Deliver(m.Order, *m)
	case *wire.Summary:
		if time.Since(c.surveyed) > summaryLife {
			return
		}
		c.summaries[m.Site] = m
		c.loop.Work(func() {
			select {
			case <-time.After(summaryLife):
				c.loop.Post(func() { maps.DeleteFunc(c.summaries, func(_ string, s *wire.Summary) bool { return s == m }) })
			case <-c.loop.Context().Done():
			}
		})
	}
}

// Survey returns the node's site, and the latest summary of every site: nil for one
// that has sent none lately. It asks for more, so the first call has none at all.
func (c *Console) Survey() (home string, sites map[string]*wire.Summary, err error) {
	found := map[string]*wire.Summary{c.home: nil}
	for _, name := range c.remotes {
		found[name] = nil
	}
	err = c.loop.Call(func() {
		if time.Since(c.surveyed) >= renewPause {
			c.surveyed = time.Now()
			c.send(&wire.Survey{})
		}
		maps.Copy(found, c.summaries)
	})
	if err != nil {
		return "", nil, err
	}
	return c.home, found, nil
}

// Order keeps renewing an order until ctx ends, and passes on its job statuses with the name of this node's site. The
// withdrawal of an order is sent only once.
func (c *Console) Order(ctx context.Context, consoleOrder wire.Order, heard func(home string, t wire.JobStatus)) error {
	if !consoleOrder.Valid() {
		return errcode.New(errcode.Invalid, "the order is malformed, or has too many or too long patterns")
	}
	began := time.Now()
	renew := func() {
		renewal := consoleOrder
		renewal.Sent = time.Since(began)
		c.send(&renewal)
	}
	if consoleOrder.Withdrawn {
		return c.loop.Call(renew)
	}
	statuses, done := c.statuses.Open(consoleOrder.ID, maxStatuses)
	defer done()
	c.loop.Post(renew)
	ticker := time.NewTicker(renewPause)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			c.loop.Post(renew)
		case t := <-statuses:
			if t.Site == c.home { // A site that only this node names is waited for, as one that does not answer.
				t.Others = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.Others, c.remotes))))
			}
			heard(c.home, discountIfOld(t, time.Since(began)-t.Asked))
		}
	}
}

// discountIfOld counts no machine as done by a status that was asked for long ago, or by an earlier run of the daemon. It may
// have waited in a socket while this node or a coordinator was paused.
func discountIfOld(t wire.JobStatus, age time.Duration) wire.JobStatus {
	if age >= 0 && age <= wire.JobStatusLife(len(t.Machines)) {
		return t
	}
	t.Machines = slices.Clone(t.Machines)
	for i := range t.Machines {
		if m := &t.Machines[i]; m.Phase == wire.Done {
			m.Phase, m.Why = wire.Working, "it has finished, and is being asked again"
		}
	}
	return t
}

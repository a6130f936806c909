package names

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// poller keeps this site's table equal to that of one other site. A site is polled even while this one has no
// namespace, because its --remote need not name this one.
type poller struct {
	site string
	wake chan struct{}
	// next is closed when the poll that starts next has ended.
	next chan struct{}
	// These describe the last poll. It is answered only if the site's voters replied.
	tried, answered, founded, full bool
	keepers                        []wire.Keeper
	// overdue is set if a request has waited for the poll that is under way in vain. That shortens waits, and decides nothing.
	overdue bool
}

// enlist starts a poller for each other site that has none, and returns them all, in order of name.
func (c *coordinator) enlist() (sites []*poller) {
	c.guard.Lock()
	defer c.guard.Unlock()
	for site := range c.cfg.Remotes() {
		if p := c.sites[site]; p == nil { // One whose seeds' names do not resolve is a site that does not answer.
			p = &poller{site: site, wake: make(chan struct{}, 1), next: make(chan struct{})}
			c.sites[site] = p
			c.spawn(func() { c.keepPolling(p) })
		}
	}
	for _, site := range slices.Sorted(maps.Keys(c.sites)) {
		sites = append(sites, c.sites[site])
	}
	return sites
}

// siteNames is enlist for the names alone.
func (c *coordinator) siteNames() (names []string) {
	for _, p := range c.enlist() {
		names = append(names, p.site)
	}
	return names
}

// keepPolling polls a site now and then, and at once when the table has changed. It ends with the role.
func (c *coordinator) keepPolling(p *poller) {
	for c.ctx.Err() == nil {
		changed := c.table.watch(func(*registry.Table) {})
		c.poll(p)
		c.noteHeard(p)
		select {
		case <-c.ctx.Done():
		case <-changed:
		case <-p.wake:
		case <-time.After(beatPause):
		}
	}
}

// syncSite is exchange for another site.
func (c *coordinator) syncSite(p *poller, ask wire.NameSync) (wire.SyncReply, error) {
	return call.WithSite(c.ctx, c.calls, p.site, func(ctx context.Context, to call.Peer) (wire.SyncReply, error) {
		reply, err := c.exchange(ctx, to, ask)
		if slices.Contains(reply.Unanswered, p.site) { // It may be cut off from the rest of its site.
			c.calls.Demote(to)
		}
		return reply, err
	})
}

// poll makes one exchange, and releases those who were waiting for it.
func (c *coordinator) poll(p *poller) {
	c.guard.Lock()
	done := p.next
	p.next = make(chan struct{})
	c.guard.Unlock()
	defer close(done)

	reply, err := c.syncSite(p, wire.NameSync{Agree: true, Keepers: true})
	c.guard.Lock()
	defer c.guard.Unlock()
	p.tried, p.answered, p.keepers = true, err == nil && len(reply.Unanswered) == 0, reply.Keepers
	p.founded, p.full, p.overdue = reply.Founded, reply.Full, false
}

// pollSites has every other site polled, now or later, and returns those that do not answer, and those that answer
// without having been founded. Requests that come together share one poll.
func (c *coordinator) pollSites(ctx context.Context) (unanswered, unfounded []string) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, siteTimeout)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	brief, cancelBrief := context.WithTimeout(ctx, retryPatience)
	defer cancelBrief()

	sites := c.enlist()
	polls, limits := make([]chan struct{}, len(sites)), make([]context.Context, len(sites))
	c.guard.Lock()
	for i, p := range sites {
		if polls[i], limits[i] = p.next, ctx; p.tried && !p.answered || p.overdue {
			limits[i] = brief
		}
		signal(p.wake)
	}
	c.guard.Unlock()
	for i, p := range sites {
		select {
		case <-polls[i]:
		case <-limits[i].Done():
		}
		c.guard.Lock()
		answered := false // An earlier answer says nothing about now.
		select {
		case <-polls[i]:
			answered = p.answered
		default:
			p.overdue = p.overdue || time.Since(began) >= siteTimeout
		}
		if !answered {
			unanswered = append(unanswered, p.site)
		} else if !p.founded {
			unfounded = append(unfounded, p.site)
		}
		c.guard.Unlock()
	}
	return unanswered, unfounded
}

// silentSites returns those that did not answer their last poll.
func (c *coordinator) silentSites() (sites []string) {
	c.guard.Lock()
	defer c.guard.Unlock()
	for site, p := range c.sites {
		if !p.answered {
			sites = append(sites, site)
		}
	}
	return sites
}

// refer has a proposal bound by the first site that answers, if that comes before this one in order of name.
func (c *coordinator) refer(ctx context.Context, _ wire.Link, request *wire.ReferTag) (wire.BindReply, error) {
	if c.replica.Status().Full {
		return wire.BindReply{}, c.errFull()
	}
	first := c.firstSite()
	if first == nil {
		return wire.BindReply{}, nil
	}
	return callFirstSite(ctx, c, first, &wire.BindTag{Proposal: request.Proposal})
}

func (s *Service) errFull() error {
	return errcode.New(errcode.Unavailable,
		"the disks of the voters of site %s are full, so it binds no tags; unpublish something, or make room on them", s.cfg.Site)
}

// firstSite returns the first site, in order of name, that answers and has room. It is nil if that is this one.
func (c *coordinator) firstSite() *poller {
	sites := c.enlist()
	c.guard.Lock()
	defer c.guard.Unlock()
	for _, p := range sites {
		if p.site <= c.cfg.Site && (p.answered && !p.full || !p.tried) {
			return p
		}
	}
	return nil
}

// callFirstSite is [call.Site] for a request that may have taken effect even if the site falls silent. The next attempt either
// hears so, or finds that another site is the first.
func callFirstSite[R any](ctx context.Context, c *coordinator, p *poller, request wire.Callable[R]) (R, error) {
	reply, err := call.Site(ctx, c.calls, p.site, request)
	if errors.Is(err, call.ErrSilent) {
		err = errcode.New(errcode.Unavailable, "site %s has stopped answering", p.site)
	}
	return reply, err
}

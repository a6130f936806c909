package names

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// poller keeps in touch with one other site, through any of its nodes. A site is polled even while this one has no
// namespace, because its --remote need not name this one.
type poller struct {
	site string
	// seeds are where to call, and contacts where the other site has said to.
	seeds, contacts []wire.Addr
	// caller is the node of that site which last polled this one.
	caller []wire.Addr
	wake   chan struct{}
	// next is closed when the poll that starts next has ended.
	next chan struct{}
	// introduced is set once the site has been asked what it knows of this one, and reached once it has said.
	introduced, reached bool
	recalled            wire.Position
	// These describe the last poll. It is answered only if the site's voters did.
	tried, answered, divided, full bool
	keepers                        []wire.Keeper
	// overdue is set if a request has waited for the poll that is under way in vain. That shortens waits, and decides nothing.
	overdue bool
	// lostSeeds are those of its last reply.
	lostSeeds []wire.Addr
}

// enlist starts a poller for each other site that has none, and returns them all, in order of name.
func (c *coordinator) enlist() (sites []*poller) {
	c.guard.Lock()
	defer c.guard.Unlock()
	for site, seeds := range c.cfg.Remotes() {
		if p := c.sites[site]; p == nil { // One whose seeds' names do not resolve is a site that does not answer.
			p = &poller{site: site, seeds: seeds, wake: make(chan struct{}, 1), next: make(chan struct{})}
			c.sites[site] = p
			c.spawn(func() {
				_, _ = c.syncSite(p, wire.NameSync{}) // It asks no voters, since those of a new site wait for its outcome.
				c.keepPolling(p)
			})
		} else if len(seeds) > 0 {
			p.seeds = seeds
		}
	}
	for _, site := range slices.Sorted(maps.Keys(c.sites)) {
		sites = append(sites, c.sites[site])
	}
	return sites
}

// polledBy notes where another site can be found, even if all its seeds are gone.
func (c *coordinator) polledBy(link wire.Link) {
	c.guard.Lock()
	defer c.guard.Unlock()
	if p := c.sites[link.Site()]; p != nil && link.Peer().IsValid() {
		p.caller = []wire.Addr{link.Peer()}
	}
}

// keepPolling polls a site now and then, and at once when the table has changed. It ends with the role.
func (c *coordinator) keepPolling(p *poller) {
	for c.ctx.Err() == nil {
		changed := c.table.watch(func(*registry.Table) {})
		c.poll(p)
		select {
		case <-c.ctx.Done():
		case <-changed:
		case <-p.wake:
		case <-time.After(beatPause):
		}
	}
}

// syncSite is exchange for another site.
func (c *coordinator) syncSite(p *poller, ask wire.NameSync) (wire.NameReply, error) {
	ask.Position = c.replica.Position()
	reply, err := c.callSite(c.ctx, p, func(ctx context.Context, to peer) (wire.NameReply, error) {
		return c.exchange(ctx, to, ask, 0)
	})
	c.recall(p.site, reply.Position)
	c.guard.Lock()
	p.introduced, p.reached, p.recalled = true, err == nil, reply.Recalled
	c.guard.Unlock()
	c.passOnSites()
	return reply, err
}

// passOnSites tells the replica what the other sites know of this one, once all have been asked.
func (c *coordinator) passOnSites() {
	var reached bool
	var recalled wire.Position
	c.guard.Lock()
	for _, p := range c.sites {
		if !p.introduced {
			c.guard.Unlock()
			return
		}
		if reached = reached || p.reached; p.recalled.After(recalled) {
			recalled = p.recalled
		}
	}
	c.guard.Unlock()
	if c.ctx.Err() == nil {
		c.replica.HeardSites(reached, recalled)
	}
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
	p.full, p.lostSeeds = reply.Full, reply.LostSeeds
	p.divided, p.overdue = len(reply.Divided) > 0, false
}

// seedlessSite returns any other site that has reported [wire.NameReply.LostSeeds].
func (c *coordinator) seedlessSite() (site string, lostSeeds []wire.Addr) {
	c.guard.Lock()
	defer c.guard.Unlock()
	for _, p := range c.sites {
		if len(p.lostSeeds) > 0 {
			return p.site, p.lostSeeds
		}
	}
	return "", nil
}

// pollSites has every other site polled, now or later, and returns those that do not answer, and those that may be
// divided. Requests that come together share one poll.
func (c *coordinator) pollSites(ctx context.Context) (unanswered, divided []string) {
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
		} else if p.divided {
			divided = append(divided, p.site)
		}
		c.guard.Unlock()
	}
	return unanswered, divided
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
func (c *coordinator) refer(ctx context.Context, proposal wire.Binding) (wire.NameReply, error) {
	if c.replica.Status().Full {
		return wire.NameReply{}, c.errFull()
	}
	first := c.firstSite()
	if first == nil {
		return wire.NameReply{}, nil
	}
	reply, err := c.callFirstSite(ctx, first, func(ctx context.Context, to peer) (wire.NameReply, error) {
		return c.calls.call(ctx, to, wire.NameRequest{Bind: &proposal})
	})
	return wire.NameReply{Bound: reply.Bound}, err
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

// callFirstSite is callSite for a request that may have taken effect even if the site falls silent. The next attempt either
// hears so, or finds that another site is the first.
func (c *coordinator) callFirstSite(ctx context.Context, p *poller, call func(context.Context, peer) (wire.NameReply, error),
) (wire.NameReply, error) {
	reply, err := c.callSite(ctx, p, call)
	if errors.Is(err, errSilent) {
		err = errcode.New(errcode.Unavailable, "site %s has stopped answering", p.site)
	}
	return reply, err
}

// callSite calls the nodes of another site in turn, until one answers. The one that answered is tried first next time,
// and one that did not, or could not speak for its site, is tried last.
func (c *coordinator) callSite(ctx context.Context, p *poller, call func(context.Context, peer) (wire.NameReply, error),
) (reply wire.NameReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, siteTimeout)
	defer cancel()
	c.guard.Lock()
	order := distinct(p.contacts, p.seeds, p.caller)
	c.guard.Unlock()
	err = errSilent
	for tries := len(order); tries > 0 && ctx.Err() == nil; tries-- {
		if reply, err = call(ctx, peer{addr: order[0], site: p.site, anyNode: true}); !errors.Is(err, errSilent) {
			break
		}
		order = append(order[1:], order[0])
	}
	if err == nil && slices.Contains(reply.Unanswered, p.site) { // It may be cut off from the rest of its site.
		order = append(slices.DeleteFunc(distinct(order, reply.Contacts), func(addr wire.Addr) bool { return addr == order[0] }), order[0])
	} else if err == nil && len(reply.Contacts) > 0 {
		order = reply.Contacts
	}
	c.guard.Lock()
	defer c.guard.Unlock()
	p.contacts = order
	return reply, err
}

func distinct(lists ...[]wire.Addr) (addrs []wire.Addr) {
	for _, addr := range slices.Concat(lists...) {
		if !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

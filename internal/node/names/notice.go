package names

import (
	"context"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// serveGreeting takes a member's greeting, and returns the notice for it. It first waits a while to learn the namespaces.
func (c *coordinator) serveGreeting(ctx context.Context, _ wire.Link, from *wire.NameGreeting) (wire.NameNotice, error) {
	c.hearGreeting(*from)
	pause(ctx, siteTimeout, c.greeted)
	notice := c.noticeNow()
	if notice.Version == from.Notice {
		notice.Wanted, notice.Warnings = nil, nil
	}
	c.guard.Lock()
	defer c.guard.Unlock()
	c.told[from.Member] = notice.Version
	return *notice, nil
}

// inform learns the namespaces as a site starts, from a few members and the other sites. Only a site that has formed can
// settle them: a seed with an empty disk that asks itself learns nothing.
func (c *coordinator) inform() {
	for c.observed().Isolated && !c.informed() {
		if !pause(c.ctx, retryPause/5, c.greeted) {
			return
		}
	}
	if c.informed() {
		return
	}
	members := c.observed().Members
	var asking sync.WaitGroup
	for _, addr := range members[:min(len(members), maxSample)] {
		asking.Go(func() { c.tell(c.ctx, addr) })
	}
	c.pollSites(c.ctx)
	if asking.Wait(); c.ctx.Err() == nil {
		c.greet()
	}
}

// noticeNow returns the notice with the namespaces as they are at this moment.
func (c *coordinator) noticeNow() *wire.NameNotice {
	informed := c.informed() // It is read first, so that it covers the namespaces.
	founded := c.replica.Status().Founded
	c.guard.Lock()
	defer c.guard.Unlock()
	notice := c.current
	notice.Namespaces, notice.Informed, notice.Founded = c.namespaces(), informed, founded
	return &notice
}

// post sets the notice, and has it told to every member that has had another.
func (c *coordinator) post(wanted []uint64, warnings []string) {
	slices.Sort(wanted)
	notice := wire.NameNotice{Wanted: wanted, Warnings: warnings}
	if namespaces := c.namespaces(); len(namespaces) > 0 {
		digest := fnv.New64a()
		for _, namespace := range namespaces {
			_, _ = fmt.Fprintln(digest, namespace.Name)
		}
		_, _ = fmt.Fprintln(digest, wanted, warnings)
		notice.Version = digest.Sum64()
	}
	c.guard.Lock()
	c.current = notice
	c.guard.Unlock()
	signal(c.posted)
}

// announce tells the members of changes to the notice, until the role ends. While nothing changes, it calls only those that
// have yet to answer.
func (c *coordinator) announce() {
	for pause(c.ctx, namespaceLife, c.posted) {
		var telling errgroup.Group
		telling.SetLimit(maxFanOut)
		for _, addr := range c.untold() {
			if !c.needsNotice(addr) { // It has greeted this node meanwhile.
				continue
			}
			telling.Go(func() error {
				c.tell(c.ctx, addr)
				return nil
			})
			if !pause(c.ctx, callSpacing, nil) {
				break
			}
		}
		_ = telling.Wait() // No call returns an error.
	}
}

// untold returns the present members that lack the notice, and forgets what the others were told.
func (c *coordinator) untold() []wire.Addr {
	members := map[wire.Addr]bool{c.cfg.Self: true}
	present, _ := c.host.Present(c.ctx) // It fails only as the role ends.
	for _, addr := range present {
		members[addr] = true
	}
	c.guard.Lock()
	defer c.guard.Unlock()
	maps.DeleteFunc(c.told, func(addr wire.Addr, _ uint64) bool { return !members[addr] })
	maps.DeleteFunc(members, func(addr wire.Addr, _ bool) bool { return c.told[addr] == c.current.Version })
	return slices.Collect(maps.Keys(members))
}

func (c *coordinator) needsNotice(addr wire.Addr) bool {
	c.guard.Lock()
	defer c.guard.Unlock()
	return c.told[addr] != c.current.Version
}

// tell gives a member the notice, and takes its namespaces.
func (c *coordinator) tell(ctx context.Context, addr wire.Addr) {
	notice := c.noticeNow()
	greeting, err := ask(ctx, c.Service, c.member(addr), notice, memberTimeout)
	if err != nil {
		return
	}
	c.hearGreeting(greeting)
	c.guard.Lock()
	defer c.guard.Unlock()
	c.told[addr] = notice.Version
}

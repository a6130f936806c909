package hf

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
)

// maxLinks bounds the cache. It is far more than the files in flight at a node.
const maxLinks = 1024

// linkName says whose link to which file.
type linkName struct {
	url   string
	token [32]byte // hashed
}

// nameOfLink includes the token, since a link is as good as the token that got it.
func nameOfLink(r httpclient.Request) linkName {
	return linkName{url: r.URL.String(), token: sha256.Sum256([]byte(r.Token))}
}

// resolution is one attempt to get a link. Its fields are set before done closes.
type resolution struct {
	done chan struct{}
	link *link
	err  error
	// abandoned is set when the resolving caller gave up. That says nothing
	// about the hub, so a waiter takes over.
	abandoned bool
}

// linkCache keeps links until they expire, and lets one caller at a time
// resolve each.
type linkCache struct {
	mu        sync.Mutex // guards both maps
	links     map[linkName]*link
	resolving map[linkName]*resolution
}

func newLinkCache() *linkCache {
	return &linkCache{links: map[linkName]*link{}, resolving: map[linkName]*resolution{}}
}

// get returns the cached link, or else the result of resolve, which is shared
// with callers who arrive meanwhile. resolve must end when ctx does.
func (c *linkCache) get(ctx context.Context, name linkName, resolve func() (*link, error)) (*link, error) {
	for {
		cached, attempt, mine := c.join(name)
		if cached != nil {
			return cached, nil
		}
		if mine {
			attempt.link, attempt.err = resolve()
			attempt.abandoned = attempt.err != nil && ctx.Err() != nil
			c.finish(name, attempt)
			return attempt.link, attempt.err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-attempt.done:
			if !attempt.abandoned {
				return attempt.link, attempt.err
			}
		}
	}
}

// join returns a live link, or else the attempt to get one and whether the
// caller must make it.
func (c *linkCache) join(name linkName) (cached *link, attempt *resolution, mine bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cached := c.links[name]; cached != nil && time.Now().Before(cached.expires) {
		return cached, nil, false
	}
	delete(c.links, name)
	if attempt := c.resolving[name]; attempt != nil {
		return nil, attempt, false
	}
	attempt = &resolution{done: make(chan struct{})}
	c.resolving[name] = attempt
	return nil, attempt, true
}

func (c *linkCache) finish(name linkName, attempt *resolution) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.resolving, name)
	if attempt.err == nil {
		if len(c.links) >= maxLinks {
			delete(c.links, c.soonestToExpire())
		}
		c.links[name] = attempt.link
	}
	close(attempt.done)
}

func (c *linkCache) soonestToExpire() linkName {
	var soonest linkName
	var at time.Time
	for name, l := range c.links {
		if at.IsZero() || l.expires.Before(at) {
			soonest, at = name, l.expires
		}
	}
	return soonest
}

// drop forgets a link that failed, unless another caller has already replaced it.
func (c *linkCache) drop(name linkName, failed *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.links[name] == failed {
		delete(c.links, name)
	}
}

// forget has the next caller ask the hub again.
func (c *linkCache) forget(name linkName) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.links, name)
}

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

func nameOf(r httpclient.Request) linkName {
	return linkName{url: r.URL.String(), token: sha256.Sum256([]byte(r.Token))}
}

// expiring is a link, or something else that the hub has told the holder of one token.
type expiring interface {
	comparable
	expiry() time.Time
}

// resolution is one attempt to get a link. Its fields are set before done closes.
type resolution[T expiring] struct {
	done chan struct{}
	link T
	err  error
	// abandoned is set when the resolving caller gave up. That says nothing
	// about the hub, so a waiter takes over.
	abandoned bool
}

// linkCache keeps links until they expire, and lets one caller at a time
// resolve each.
type linkCache[T expiring] struct {
	limit     int
	mu        sync.Mutex // guards both maps
	links     map[linkName]T
	resolving map[linkName]*resolution[T]
}

func newLinkCache[T expiring](limit int) *linkCache[T] {
	return &linkCache[T]{limit: limit, links: map[linkName]T{}, resolving: map[linkName]*resolution[T]{}}
}

// get returns the cached link, or else the result of resolve, which is shared
// with callers who arrive meanwhile. resolve must end when ctx does.
func (c *linkCache[T]) get(ctx context.Context, name linkName, resolve func() (T, error)) (T, error) {
	var none T
	for {
		cached, attempt, mine := c.join(name)
		if cached != none {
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
			return none, ctx.Err()
		case <-attempt.done:
			if !attempt.abandoned {
				return attempt.link, attempt.err
			}
		}
	}
}

// join returns a live link, or else the attempt to get one and whether the
// caller must make it.
func (c *linkCache[T]) join(name linkName) (cached T, attempt *resolution[T], mine bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cached, ok := c.links[name]; ok && time.Now().Before(cached.expiry()) {
		return cached, nil, false
	}
	delete(c.links, name)
	if attempt := c.resolving[name]; attempt != nil {
		return cached, attempt, false
	}
	attempt = &resolution[T]{done: make(chan struct{})}
	c.resolving[name] = attempt
	return cached, attempt, true
}

func (c *linkCache[T]) finish(name linkName, attempt *resolution[T]) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.resolving, name)
	if attempt.err == nil {
		if len(c.links) >= c.limit {
			delete(c.links, c.soonestToExpire())
		}
		c.links[name] = attempt.link
	}
	close(attempt.done)
}

func (c *linkCache[T]) soonestToExpire() linkName {
	var soonest linkName
	var at time.Time
	for name, l := range c.links {
		if at.IsZero() || l.expiry().Before(at) {
			soonest, at = name, l.expiry()
		}
	}
	return soonest
}

// drop forgets a link that failed, unless another caller has already replaced it.
func (c *linkCache[T]) drop(name linkName, failed T) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.links[name] == failed {
		delete(c.links, name)
	}
}

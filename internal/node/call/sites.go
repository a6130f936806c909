package call

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// failureMemory is how long an address that has failed a call is tried after the others of its site. By then the coordinator's
// polls have found a node that answers, if there is one.
const failureMemory = 15 * time.Second

// Site sends a request to another site. It tries the site's known nodes in turn, until one answers or [SitePatience] has passed.
// The error is [ErrSilent], or the handler's own.
func Site[R any](ctx context.Context, c *Calls, site string, request wire.Callable[R]) (R, error) {
	send := func(ctx context.Context, to Peer) (R, error) { return Node(ctx, c, to, request) }
	return tryContacts(ctx, c, site, send, func(err error) bool { return mayResend(request, err) })
}

// Sites is [Site] for several sites at once. It returns the results of those that succeed, and the names of the others.
func Sites[R any](ctx context.Context, c *Calls, sites []string, request wire.Callable[R]) (results []R, failed []string) {
	all, errs := make([]R, len(sites)), make([]error, len(sites))
	var asking sync.WaitGroup
	for i, site := range sites {
		asking.Go(func() { all[i], errs[i] = Site(ctx, c, site, request) })
	}
	asking.Wait()
	for i, site := range sites {
		if errs[i] == nil {
			results = append(results, all[i])
		} else {
			failed = append(failed, site)
		}
	}
	return results, failed
}

// WithSite is [Site] for a conversation of several calls, which must all reach the same node. If that node falls silent the
// conversation starts again with the next, so it must be repeatable.
func WithSite[R any](ctx context.Context, c *Calls, site string, converse func(context.Context, Peer) (R, error)) (R, error) {
	return tryContacts(ctx, c, site, converse, func(error) bool { return true })
}

func tryContacts[R any](ctx context.Context, c *Calls, site string, converse func(context.Context, Peer) (R, error), mayGoOn func(error) bool,
) (zero R, _ error) {
	patient, cancel := WithPatience(withHops(ctx, 0), SitePatience)
	defer cancel()
	for _, to := range c.Contacts(patient, site) {
		result, err := converse(patient, to)
		if !errors.Is(err, ErrSilent) {
			return result, err
		}
		if ctx.Err() == nil {
			c.Demote(to)
		}
		if patient.Err() != nil || !mayGoOn(err) {
			break
		}
	}
	return zero, ErrSilent
}

// Contacts returns the known nodes of another site, in the order in which calls try them. Those that have lately failed come
// last, the latest failure at the end.
func (c *Calls) Contacts(ctx context.Context, site string) (nodes []Peer) {
	for _, addr := range c.cfg.Contacts(ctx, site) {
		if node := (Peer{Addr: addr, Site: site, AnyNode: true}); !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.failed, func(_ Peer, at time.Time) bool { return time.Since(at) > failureMemory })
	slices.SortStableFunc(nodes, func(a, b Peer) int { return c.failed[a].Compare(c.failed[b]) })
	return nodes
}

// Demote has the next calls to a node's site try its other nodes first. It is for a node that answers, but cannot speak for its site.
func (c *Calls) Demote(node Peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failed[node] = time.Now()
}

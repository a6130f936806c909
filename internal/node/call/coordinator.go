package call

import (
	"context"
	"errors"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxHops ends a request that goes round between nodes which disagree on the coordinator.
const maxHops = 3

// term is the time for which one node is taken to coordinate the site. The term of another node outlasts a moment without a
// coordinator, since members that all called again would make a busy coordinator busier.
type term struct {
	ctx context.Context // It ends with the term.
	end context.CancelFunc
	of  wire.Addr
	// vacant is set while the site has no coordinator.
	vacant bool
}

func (t *term) begin(lifetime context.Context, of wire.Addr) {
	t.ctx, t.end = context.WithCancel(lifetime)
	t.of, t.vacant = of, !of.IsValid()
}

// Observe tells the calls who coordinates the site, which is unset while nobody does, and the number of this node's session with
// it. It does not block.
func (c *Calls) Observe(coordinator wire.Addr, session int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if session != c.sessionNumber {
		c.sessionNumber = session
		c.session.failCalls()
	}
	t := &c.term
	if coordinator == t.of || !coordinator.IsValid() && t.of != c.cfg.Self {
		t.vacant = !coordinator.IsValid()
		return
	}
	t.end()
	t.begin(c.ctx, coordinator)
}

// Coordinator sends a request to the site's coordinator, which may be this node. After a takeover it sends a repeatable request to the
// new one. The error is [ErrNoCoordinator], or the handler's own.
//
// While the site has no coordinator, a request that is [wire.InCore] waits for one. Any other fails at once.
func Coordinator[R any](ctx context.Context, c *Calls, request wire.Callable[R]) (zero R, _ error) {
	if !wire.InCore.Has(request) {
		var result R
		err := error(errUnsent)
		return WithCoordinator(ctx, c, func(ctx context.Context, to Peer) (R, error) {
			if mayResend(request, err) {
				result, err = Node(ctx, c, to, request)
			}
			return result, err
		})
	}
	ctx, cancel := WithPatience(ctx, DefaultPatience)
	defer cancel()
	for {
		switch result, err := c.exchange(ctx, nil, request); {
		case !errors.Is(err, ErrSilent):
			return typed[R](result, err)
		case ctx.Err() != nil || c.ctx.Err() != nil || !mayResend(request, err):
			return zero, ErrNoCoordinator
		}
	}
}

// WithCoordinator is [Coordinator] for a conversation of several calls, which must all reach the same node. After a takeover the
// conversation starts again, so it must be repeatable.
func WithCoordinator[R any](ctx context.Context, c *Calls, converse func(context.Context, Peer) (R, error)) (zero R, _ error) {
	hops := hopsOf(ctx)
	for {
		c.mu.Lock()
		term := c.term
		c.mu.Unlock()
		if term.vacant || hops > maxHops || hops == maxHops && term.of != c.cfg.Self {
			return zero, ErrNoCoordinator
		}
		attempt, cancel := context.WithCancel(withHops(ctx, hops+1))
		unwatch := context.AfterFunc(term.ctx, cancel)
		result, err := converse(attempt, Peer{Addr: term.of, Site: c.cfg.Site})
		unwatch()
		cancel()
		switch {
		case ctx.Err() != nil || c.ctx.Err() != nil:
			return zero, ErrNoCoordinator
		case term.ctx.Err() != nil: // The answer may be that of a node which no longer coordinated.
		case errors.Is(err, ErrSilent):
			return zero, ErrNoCoordinator
		default:
			return result, err
		}
	}
}

type hopsKey struct{}

func withHops(ctx context.Context, hops uint8) context.Context {
	return context.WithValue(ctx, hopsKey{}, hops)
}

// hopsOf returns how often the request that a context belongs to has been passed on towards a coordinator.
func hopsOf(ctx context.Context) uint8 {
	hops, _ := ctx.Value(hopsKey{}).(uint8)
	return hops
}

package call

import (
	"context"
	"reflect"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// callWeight is about the memory of a handler's goroutine. A request weighs that much, or its own memory if that is more.
	callWeight = 8 << 10
	// maxServing bounds the weight of the requests that other nodes can have this one work on. Any more are postponed. Every member
	// may call its coordinator at once.
	maxServing = 2 * membership.LargestSite * callWeight
	// maxWeight is the most that one request counts for. So the heaviest that can be sent is served, beside light ones only.
	maxWeight = maxServing / 4 * 3
)

type handler func(ctx context.Context, from wire.Link, request any) (result any, _ error)

// Handle registers the function that answers one type of request. Each call runs it on a goroutine of its own, with a context that
// has [DefaultPatience]. The link is nil if the request is this node's own. The function must not change the request.
func Handle[Q wire.Callable[R], R any](c *Calls, answer func(ctx context.Context, from wire.Link, request Q) (R, error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.handlers[reflect.TypeFor[Q]()] = func(ctx context.Context, from wire.Link, request any) (any, error) {
		result, err := answer(ctx, from, request.(Q))
		return &result, err
	}
}

// handle runs the handler of a request, which is nil if this release does not know its type.
func (c *Calls) handle(ctx context.Context, from wire.Link, request any) (result any, _ error) {
	c.mu.Lock()
	answer := c.handlers[reflect.TypeOf(request)]
	c.mu.Unlock()
	if answer == nil {
		return nil, errcode.New(errcode.Invalid, "%s does not know this request; upgrade it", c.cfg.Self)
	}
	return answer(ctx, from, request)
}

// serve starts to answer another node's call.
func (c *Calls) serve(link wire.Link, call *wire.Call) {
	weight := min(max(callWeight, wire.Weight(call)), maxWeight)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.ctx.Err() != nil:
	case call.To.IsValid() && call.To != c.cfg.Self:
		link.Close() // The node that was meant counts as silent.
	case c.serving+weight > maxServing:
		link.Send(call.Postpone())
	default:
		c.serving += weight
		c.workers.Go(func() {
			c.answer(link, call)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.serving -= weight
		})
	}
}

func (c *Calls) answer(link wire.Link, call *wire.Call) {
	var reporting sync.Mutex
	var reported time.Time
	ctx, cancel := withPatience(withHops(c.ctx, call.Hops), DefaultPatience, func() {
		reporting.Lock()
		defer reporting.Unlock()
		if time.Since(reported) >= lookPause {
			reported = time.Now()
			link.Send(&wire.Reply{ID: call.ID, Working: true})
		}
	})
	defer cancel()
	result, err := c.handle(ctx, link, call.Request.Value)
	reply := call.Answer(result)
	if reply.Problem = errcode.From(err); reply.Result.Long() {
		link.Send(&wire.Reply{ID: call.ID, Long: true})
	}
	link.Send(reply)
}

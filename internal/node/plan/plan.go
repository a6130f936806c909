// Package plan makes a command take effect once, although it sends its request again whenever the daemon restarts.
//
// Before the daemon changes anything, it tells the command exactly what it will change. The command sends that plan with each
// later request, and the daemon then carries it out instead of making another. The table merges records, so doing that twice
// changes nothing. A request's context carries its plan.
package plan

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Plan is what a command has set out to change. It is zero as long as nothing can have taken effect.
type Plan struct {
	// Nonce, Generation and Division are those of the command's own publish.
	Nonce      uint32        `json:"nonce,omitzero"`
	Generation uint64        `json:"generation,omitzero"`
	Division   wire.Division `json:"division,omitempty"`
	// Met is set once a part has met all others. Earlier are the publishes that its tag had by then, none of which is its own.
	Met     bool                 `json:"met,omitzero"`
	Earlier []registry.PublishID `json:"earlier,omitempty"`
	// Ends are the publishes that it ends, and Unheard the sites that did not answer when they were chosen.
	Ends    []registry.PublishID `json:"ends,omitempty"`
	Unheard []string             `json:"unheard,omitempty"`
	// Orders are the records of the standing orders that it gives or ends.
	Orders []registry.Order `json:"orders,omitempty"`
	// Move is the ID of its move of an alias.
	Move uint64 `json:"move,omitzero"`
	// Begun is set before a change that has no record, and so must not be made again.
	Begun bool `json:"begun,omitzero"`
}

type key struct{}

type command struct {
	plan Plan
	tell func(context.Context, Plan) error
}

// With returns the context of a request that came with a plan. Tell returns once the command has a new one.
func With(ctx context.Context, earlier Plan, tell func(context.Context, Plan) error) context.Context {
	return context.WithValue(ctx, key{}, &command{earlier, tell})
}

// Of returns a request's plan.
func Of(ctx context.Context) Plan {
	if c, ok := ctx.Value(key{}).(*command); ok {
		return c.plan
	}
	return Plan{}
}

// Settle adds to a request's plan, which may be carried out only once that has succeeded. It does nothing for a request that is
// never sent again. A request's calls of Of and Settle must not overlap.
func Settle(ctx context.Context, add func(*Plan)) error {
	c, ok := ctx.Value(key{}).(*command)
	if !ok {
		return nil
	}
	add(&c.plan)
	return c.tell(ctx, c.plan)
}

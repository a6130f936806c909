package local

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/plan"
)

var errOutcomeUnknown = errcode.New(errcode.Unavailable,
	"the node went away during this command, which may or may not have taken effect; check that, and run it again if need be")

// tellPlan returns once the caller has a plan.
func (x *exchange) tellPlan(ctx context.Context, p plan.Plan) error {
	return x.confirm(ctx, reply{Plan: &p})
}

// beginOnce comes before a change that would act on whatever it finds. It fails if an earlier request of the command got that far.
func beginOnce(ctx context.Context) error {
	if plan.Of(ctx).Begun {
		return errOutcomeUnknown
	}
	return plan.Settle(ctx, func(p *plan.Plan) { p.Begun = true })
}

// takePlan answers a reply that is a plan, and reports whether it was.
func (c Client) takePlan(call *call, r reply) bool {
	if r.Plan == nil || c.Plan == nil {
		return false
	}
	*c.Plan = *r.Plan
	call.tell(request{Keep: true}, nil)
	return true
}

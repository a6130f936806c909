package local

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/fleet"
)

// FleetAsker is a node that can put a request to the machines of its fleet.
type FleetAsker interface {
	AskFleet(ctx context.Context, r fleet.Request) (fleet.Report, error)
}

// AskFleet lists the fleet's machines, or manages their stores. Only root and the daemon's user may do the latter.
func (c Client) AskFleet(ctx context.Context, r fleet.Request) (fleet.Report, error) {
	call, err := c.start(ctx, request{Fleet: &r, Plan: c.Plan})
	if err != nil {
		return fleet.Report{}, err
	}
	defer call.hangUp()
	machines := []fleet.Machine{}
	for {
		answer, _, err := call.next()
		switch {
		case err != nil:
			return fleet.Report{}, err
		case c.takePlan(call, answer):
		case answer.Machine != nil:
			machines = append(machines, *answer.Machine)
		case answer.Fleet != nil:
			return fleet.Report{Machines: machines, Gone: answer.Fleet.Gone, Unlisted: answer.Fleet.Unlisted}, nil
		default:
			return fleet.Report{}, errUnexpected
		}
	}
}

// askFleet sends the machines one by one, since a large fleet's would not fit one message.
func (x *exchange) askFleet(ctx context.Context, r fleet.Request) error {
	node, ok := x.node.(FleetAsker)
	if !ok || x.embedded {
		return errcode.New(errcode.Unavailable, "no daemon answers: this needs one that belongs to the fleet")
	}
	if r.Manage != nil && !x.fromOperator() {
		return errcode.New(errcode.Denied,
			"only root and the daemon's user may run `kettle %s` on other machines; try sudo", r.Manage.Action)
	}
	r.By = x.caller()
	report, err := node.AskFleet(ctx, r)
	if err != nil {
		return err
	}
	for _, m := range report.Machines {
		if err := x.send(reply{Machine: &m}, nil); err != nil {
			return err
		}
	}
	return x.send(reply{Fleet: &fleet.Report{Gone: report.Gone, Unlisted: report.Unlisted}}, nil)
}

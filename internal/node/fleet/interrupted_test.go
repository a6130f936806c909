package fleet_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

func TestAnInterruptedCommandKnowsWhetherAMachineMayStillAct(t *testing.T) {
	for _, reached := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRelay(t)
			if r.busy = 5 * time.Second; !reached {
				r.deliver = 0
			}
			ctx, interrupt := context.WithTimeout(t.Context(), 2*time.Second)
			defer interrupt()
			ctx = plan.With(ctx, plan.Plan{}, func(context.Context, plan.Plan) error { return nil })
			_, _ = r.issuer.Do(ctx, fleet.Request{Manage: &inventory.Request{Action: inventory.Unpin}, Patience: time.Minute})
			if begun := plan.Of(ctx).Begun; begun != reached {
				t.Errorf("the machine was reached: %v; the command knows that: %v", reached, begun)
			} else if begun {
				time.Sleep(fleet.Afterlife)
			}
			before := r.acted.Load()
			if r.replay(); r.acted.Load() != before {
				t.Error("it was carried out after its end")
			}
		})
	}
}

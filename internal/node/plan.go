package node

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/plan"
)

func (n *Node) logPlanEnding(e plan.Ending) {
	attrs := []any{"cause", e.Cause, "machines", e.Members, "after", e.Lasted.Round(time.Millisecond)}
	if e.Machine.IsValid() {
		attrs = append(attrs, "machine", e.Machine)
	}
	n.cfg.Log.Info("a release has left its planned trees, and goes on in the mesh", attrs...)
}

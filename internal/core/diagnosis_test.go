package core

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestDiagnose(t *testing.T) {
	keepingUp := swarm.Backlog{Lacking: 9000, Offered: 150, Asked: 100, Suppliers: 5}
	behind := swarm.Backlog{Lacking: 9000, Offered: 900, Asked: 100, Suppliers: 5}
	for want, c := range map[string]struct {
		storing float64
		backlog swarm.Backlog
		intake  wire.Intake
	}{
		"link to the origin":    {0.9, keepingUp, wire.Intake{Origin: true}},
		"--origin-rate":         {0, keepingUp, wire.Intake{Origin: true, Limit: 100}},
		"from other sites":      {0, keepingUp, wire.Intake{Remote: true}},
		"nodes that hold":       {0, keepingUp, wire.Intake{}},
		"this node's own link":  {0.1, behind, wire.Intake{Origin: true}},
		"this machine's disk":   {0.9, behind, wire.Intake{Origin: true}},
		"of the few neighbours": {0, swarm.Backlog{Lacking: 50, Offered: 50, Asked: 50, Suppliers: 1}, wire.Intake{}},
	} {
		if got := diagnose(Pace{Rate: 100, Storing: c.storing}, c.backlog, c.intake); !strings.Contains(got, want) {
			t.Errorf("got %q, want it to name %q", got, want)
		}
	}
}

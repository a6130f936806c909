package injector

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/scenario"
)

func TestEveryActionCanBeDone(t *testing.T) {
	for _, name := range scenario.Actions {
		if a := actions[name]; a.do == nil || a.kind == "" {
			t.Errorf("scenarios may ask for %q, but nothing does it", name)
		}
	}
}

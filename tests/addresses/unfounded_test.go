package addresses

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestASiteDeniesAnIdentifierOnlyOnceItIsFounded(t *testing.T) {
	c := cluster.New(t, 0)
	adder, asker := c.Me().Serve(), c.Me().Serve()
	c.Gather()
	me := asker.With("KETTLE_DATA=" + asker.Data)
	adder.Run(0, "sh", "-c", "echo weights >w")
	added := strings.TrimSpace(adder.Run(0, "kettle", "add", "--data", adder.Data, "w").Stdout)
	me.Run(0, "kettle", "pull", added, "--to", "got")

	unknown := []string{strings.Repeat("ab", 32), "abababababab"}
	for _, id := range unknown {
		if said := me.Run(5, "kettle", "pull", id, "--to", "none").Stderr; !strings.Contains(said, "`kettle init`") {
			t.Errorf("a pull of %s does not say what to run: %s", id, said)
		}
	}
	me.Run(0, "kettle", "init")
	for _, id := range unknown {
		me.Run(3, "kettle", "pull", id, "--to", "none")
	}
}

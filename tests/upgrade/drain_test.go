package upgrade

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// The earlier release says that it has saved a table, and has no way to say that it is drained.
func TestASitesLastMachineLeavesItsTableToNoDrainedMachineOfAnEarlierRelease(t *testing.T) {
	c := cluster.New(t, 0, model("org/a"))
	old := c.NewSite().Me().Running(cluster.Format3).Serve("--site", "there", "--bootstrap-expect", "1")
	last := c.Me().Serve("--bootstrap-expect", "1", "--remote", "there="+old.Listen)
	kettle(old, 0, "drain", "--timeout", "1m")
	kettle(last, 0, "keep", "org/a", "--all", "--timeout", "1m")
	c.Await("the drain waits, and says to upgrade", func() bool {
		return strings.Contains(kettle(last, 5, "drain", "--timeout", "3s").Stderr, "upgrade")
	})
	old.Stop()
	old.Upgrade()
	kettle(old, 0, "drain", "--undo", "--timeout", "1m")
	kettle(last, 0, "drain", "--timeout", "1m")
}

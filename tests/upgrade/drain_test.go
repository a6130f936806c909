package upgrade

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// The other site cannot take the table while it speaks another protocol, nor afterwards while its only machine is drained.
func TestASitesLastMachineLeavesItsTableToNoDrainedMachineOfAnEarlierRelease(t *testing.T) {
	const waited = 5
	c := cluster.New(t, 0, model("org/a"))
	old := c.NewSite().Me().Running(cluster.Format3).Serve("--site", "there", "--bootstrap-expect", "1")
	last := c.Me().Serve("--bootstrap-expect", "1", "--remote", "there="+old.Listen)
	kettle(old, 0, "drain", "--timeout", "1m")
	kettle(last, 0, "init")
	kettle(last, 0, "keep", "org/a", "--all", "--timeout", "1m")
	c.Await("the drain waits, and names the other site", func() bool {
		return strings.Contains(kettle(last, waited, "drain", "--timeout", "3s").Stderr, "there")
	})
	old.Stop()
	old.Upgrade()
	kettle(last, waited, "drain", "--timeout", "3s")
	kettle(old, 0, "drain", "--undo", "--timeout", "1m")
	kettle(last, 0, "drain", "--timeout", "1m")
}

package helping

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestALastingMachineFetchesSmallFilesForSpotMachines(t *testing.T) {
	c := cluster.New(t, 0, hub.Repo{Name: repo, Files: []hub.File{{Path: "model.safetensors", Size: 15 * mib}}})
	lasting, first, second := c.Me().Serve(), c.Me().Serve("--spot"), c.Me().Serve("--spot")
	c.Settle()
	hurry := c.Inject(hub.Fault{Kind: hub.ChangeRate, Rate: mib / 2})
	checkFirst, checkSecond := pull(c, first), pull(c, second)
	c.Await("the lasting machine has fetched", func() bool { return statusOf(c, lasting).Received.Origin > 0 })
	hurry()
	checkFirst()
	checkSecond()
}

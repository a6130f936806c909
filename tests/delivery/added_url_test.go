package delivery

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAFileThatWasAddedWithItsURLIsServedInAnOutage(t *testing.T) {
	c := cluster.New(t, 0)
	c.Hub.PutBare(hub.BareFile{Path: "w.bin", Size: 100})
	n, url := c.Me().Serve("--bootstrap-expect", "1"), c.Hub.BareURL(cluster.Site, "w.bin")
	n.Run(0, "curl", "-fsSO", url)
	id := n.Run(0, "kettle", "add", "--data", n.Data, "w.bin", "--url", url).Stdout
	c.Inject(hub.Fault{Kind: hub.Outage})
	n.Run(0, "cmp", "w.bin", n.Run(0, "kettle", "pull", "--data", n.Data, url, "--to", "got").Stdout)
	n.Run(0, "cmp", "w.bin", n.Run(0, "kettle", "pull", "--data", n.Data, id, "--to", "again").Stdout)
	n.Run(0, "kettle", "rm", "--data", n.Data, id)
}

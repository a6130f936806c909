package addresses

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestPrefetchTakesADataset(t *testing.T) {
	const size = 3 << 20
	dataset := hub.Repo{Name: "datasets/org/data", Files: []hub.File{{Path: "train.parquet", Size: size}}}
	c := cluster.New(t, 0, dataset)
	nodes := c.Serve(3)
	c.Me().Run(0, "kettle", "prefetch", "--data", nodes[1].Data, "--all", "--expect", "3", dataset.Name)
	if sent := c.Hub.Sent(cluster.Site); sent < size || sent > size*13/10 {
		t.Errorf("the hub sent %d bytes for a file of %d", sent, size)
	}
}

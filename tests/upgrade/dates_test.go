package upgrade

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// Such a daemon does not say how much of its disk must stay free.
func TestAPullMakesNoCopyForADateBesideADaemonOfAnEarlierRelease(t *testing.T) {
	weights := []hub.File{{Path: "model.safetensors", Size: 2 << 20}}
	c := cluster.New(t, 0, hub.Repo{Name: "org/one", Files: weights}, hub.Repo{Name: "org/two", Files: weights})
	n, to := c.Me().Running(cluster.Format3).Serve(), c.TempDir()
	c.Me().Run(0, "kettle", "prefetch", "org/two", "--all", "--data", n.Data)
	for _, name := range []string{"org/one", "org/two"} {
		if r := c.Me().Run(0, "kettle", "pull", name, "--data", n.Data, "--to", to); strings.Contains(r.Stderr, "Copying") {
			t.Error(r.Stderr)
		}
		c.Holds(to, name)
	}
}

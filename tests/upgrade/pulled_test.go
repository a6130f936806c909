package upgrade

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// Formats 1 and 2 have the same records for an addition that a machine made and for one that it pulled, so both are kept. The
// later formats tell them apart.
func TestWhatWasOnlyPulledByIdentifierStaysCacheIfTheFolderShowsThat(t *testing.T) {
	t.Parallel()
	for commit, alike := range map[string]bool{cluster.Format1: true, cluster.Format2: true, cluster.Format3: false, cluster.Format4: false} {
		t.Run(commit, func(t *testing.T) {
			c := cluster.New(t, 0)
			adder, puller := c.Me().Running(commit).Serve(), c.Me().Running(commit).Serve()
			c.Settle()
			adder.Run(0, "sh", "-c", "mkdir folder; echo {} >folder/config.json; head -c 2M /dev/urandom >folder/w.bin")
			id := kettle(adder, 0, "add", "folder").Stdout
			kettle(puller, 0, "pull", id, "--to", "got", "--copy")
			kettle(puller, 0, "ls")     // That waits for its listing.
			for _, n := range c.Nodes { // It is as if storing the files, or asking for them, had taken a while.
				n.Run(0, "sh", "-c", `touch -d "1 minute" "$0"/store/content/*.sealed`, n.Data)
			}
			upgradeAll(c, []*cluster.Node{adder, puller})
			if list := kettle(puller, 0, "ls").Stdout; strings.Contains(list, "added by") != alike {
				t.Errorf("the machine that pulled it has %s", list)
			}
			if alike {
				kettle(puller, 0, "rm", id)
			}
			kettle(puller, 0, "gc", "--unused-for", "1ns")
			if left := puller.Run(0, "find", puller.Data+"/store/content", "-size", "+1M").Stdout; left != "" {
				t.Errorf("the machine that pulled it still has %s", left)
			}
			wantKept(c, adder, "2.0 MiB added")
			kettle(adder, 0, "verify", id)
		})
	}
}

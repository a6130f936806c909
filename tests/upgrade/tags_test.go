package upgrade

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAnEarlierStoreGainsTagsAsItIsFirstChecked(t *testing.T) {
	eachFormat(t, func(t *testing.T, commit string) {
		c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: []hub.File{{Path: "w.bin", Size: 2 << 20}}})
		n := c.Me().Running(commit).Serve()
		kettle(n, 0, "pull", "org/model", "--to", "old")
		n.Stop()
		tagged := func() bool { // The header and the eight claims take 1,152 bytes.
			return n.Run(0, "sh", "-c", `tail -c +1153 "$0"/store/content/*.ledger | tr -d '\0' | wc -c`, n.Data).Stdout != "0"
		}
		sent, before := c.Hub.Sent(cluster.Site), tagged()

		n.Upgrade()
		kettle(n, 0, "pull", "org/model", "--to", "new")
		if same := n.Run(0, "sh", "-c", "cmp old/w.bin new/w.bin && echo yes").Stdout; same != "yes" || before || !tagged() {
			t.Errorf("the copies are the same: %q; there were tags before: %v, and after: %v", same, before, tagged())
		}
		if more := c.Hub.Sent(cluster.Site) - sent; more > 0 {
			t.Errorf("the hub sent %d more bytes", more)
		}
	})
}

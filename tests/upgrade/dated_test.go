package upgrade

import (
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// The date is now part of a URL's key, so a lookup names a file that the node has not stored.
func TestWhatWasStoredForADatedURLComesInAnOutageAfterAnUpgrade(t *testing.T) {
	c, server := cluster.New(t, 0), newTicketServer(t)
	server.dated.Store(true)
	n := c.Me().Running(cluster.Format4).Serve("--bootstrap-expect", "1")
	pinned, added := server.URL+"/pinned.bin", server.URL+"/added.bin"
	ids := map[string]string{pinned: identify(n, pinned)}
	kettle(n, 0, "pin", pinned)
	n.Run(0, "curl", "-fsSO", added)
	ids[added] = kettle(n, 0, "add", "added.bin", "--url", added).Stdout
	upgradeAll(c, []*cluster.Node{n})
	for url := range ids {
		kettle(n, 0, "pull", url, "--to", "preview", "--dry-run")
	}

	server.Close()
	for url, id := range ids {
		if got := identify(n, url); got != id {
			t.Errorf("%s gives %s, and gave %s", url, got, id)
		}
	}
}

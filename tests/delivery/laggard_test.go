package delivery

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// Both ask together, and one command is suspended until the other has finished.
func TestSmallStoresKeepTheOriginBoundThoughOneFallsBehind(t *testing.T) {
	const shards, size = 40, 2 << 20
	repo := sharded(shards, size)
	c := cluster.New(t, 0, repo)
	quick, slow := c.Me().Serve("--quota", "24MiB"), c.Me().Serve("--quota", "24MiB")
	c.Settle()
	begin := c.Inject(hub.Fault{Kind: hub.Stall})
	to := elsewhere(c)
	laggard := c.Me().Command("kettle", "pull", "--data", slow.Data, repo.Name, "--to", to, "--timeout", "5m")
	c.Must(laggard.Start())
	t.Cleanup(func() { _ = laggard.Process.Kill() })
	awaitBegun(c, slow)
	c.Must(laggard.Process.Signal(syscall.SIGSTOP))
	begin()
	c.Holds(c.Me().Run(0, "kettle", "pull", "--data", quick.Data, repo.Name, "--to", elsewhere(c)).Stdout, repo.Name)
	c.Must(laggard.Process.Signal(syscall.SIGCONT))
	c.Must(laggard.Wait())
	c.Holds(to, repo.Name)

	var bug error
	if sent := c.Hub.Sent(cluster.Site); sent > shards*size*13/10 {
		bug = fmt.Errorf("the hub sent %d bytes for %d", sent, shards*size)
	}
	knownissue.Expect(t, bug)
}

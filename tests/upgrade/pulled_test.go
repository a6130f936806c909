package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestWhatWasOnlyPulledByIdentifierStaysCacheAfterAnUpgrade(t *testing.T) {
	c := cluster.New(t, 0)
	adder, puller := c.Me().Running(cluster.Format2).Serve(), c.Me().Running(cluster.Format2).Serve()
	adder.Run(0, "sh", "-c", "head -c 2M /dev/urandom >w.bin")
	id := kettle(adder, 0, "add", "w.bin").Stdout
	c.Await("the other machine has pulled it", func() bool {
		return puller.Start("kettle", "pull", "--data", puller.Data, id, "--to", "got")().Code == 0
	})
	puller.Stop()
	puller.Upgrade()
	var bug error
	if status := kettle(puller, 0, "status").Stdout; strings.Contains(status, "2.0 MiB added") {
		bug = fmt.Errorf("it is kept: %s", status)
	}
	knownissue.Expect(t, bug)
}

package delivery

import (
	"errors"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAFileThatWasAddedWithItsURLIsServedInAnOutage(t *testing.T) {
	c := cluster.New(t, 0)
	c.Hub.PutBare(hub.BareFile{Path: "w.bin", Size: 100})
	n, url := c.Me().Serve("--bootstrap-expect", "1"), c.Hub.BareURL(cluster.Site, "w.bin")
	n.Run(0, "curl", "-fsSO", url)
	n.Run(0, "kettle", "add", "--data", n.Data, "w.bin", "--url", url)
	c.Inject(hub.Fault{Kind: hub.Outage})
	var bug error
	if r := n.Start("kettle", "pull", "--data", n.Data, url, "--to", "got", "--timeout", "7s")(); r.Code == 5 {
		bug = errors.New(r.Stderr)
	}
	knownissue.Expect(t, bug)
}

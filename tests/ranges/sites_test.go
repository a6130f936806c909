package ranges

import (
	"fmt"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestARangeOfAFileThatAnotherSiteHasMovesLittleElse(t *testing.T) {
	there := newSite(t, 1)
	here := &site{Cluster: there.NewSite(), content: there.content, digest: there.digest}
	c := here.newClient("--site", "here", "--hub", here.Hub.URL("here"), "--remote", cluster.Site+"="+there.Nodes[0].Listen)
	var bug error
	if c.read(mib, 2*mib); c.received() > 2*mib {
		bug = fmt.Errorf("a range of 1 MiB moved %d bytes", c.received())
	}
	knownissue.Expect(t, bug)
}

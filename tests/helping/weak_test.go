package helping

import (
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestIdleNodesFetchForAskersThatUploadBadly(t *testing.T) {
	c := cluster.New(t, 4*mib, public)
	idle := c.Serve(2)
	for range 3 {
		c.Me().Serve("--upload-rate", "256KiB")
	}
	c.Settle()
	var pulls []func()
	for _, n := range c.Nodes[len(idle):] {
		pulls = append(pulls, pull(c, n))
	}
	for _, check := range pulls {
		check()
	}
	if helped := statusOf(c, idle[0]).Received.Origin + statusOf(c, idle[1]).Received.Origin; helped < size/4 {
		t.Errorf("the idle nodes fetched only %d bytes of %d", helped, size)
	}
	checkBound(c, cluster.Site, 1.3)
}

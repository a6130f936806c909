package listings

import (
	"os"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestStatusWarnsOfASecessionThatNewDisksDoNotEnd(t *testing.T) {
	c := cluster.New(t, 0)
	for range 3 {
		c.Me().Serve("--dead-after", "4s", "--give-up-after", "5s")
	}
	c.Settle()
	survivor := c.Nodes[0]
	c.Await("the site has agreed on its machines", func() bool {
		roster := state.ReadRoster(survivor.Data, cluster.Site)
		return roster.Edition.Size.Voters == 3 && roster.Edition.Number > 0
	})
	warns := func() bool { return strings.Contains(survivor.Status(), "gone on without most") }
	for _, n := range c.Nodes[1:] {
		n.Pause()
	}
	for _, n := range c.Nodes[1:] {
		n.Kill()
		c.Must(os.RemoveAll(n.Data))
	}
	c.Await("the survivor has gone on", warns)
	for _, n := range c.Nodes[1:] {
		n.Boot()
	}
	if c.Gather(); !warns() {
		t.Errorf("with all machines up, the status is %s", survivor.Status())
	}
	survivor.Run(0, "kettle", "give-up", "--data", survivor.Data)
	c.Await("the warning ends", func() bool { return !warns() })
}

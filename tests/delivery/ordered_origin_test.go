//go:build linux

package delivery

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestADrainAnswersForAnOrderedIdentifierThatCameFromAnOrigin(t *testing.T) {
	c := cluster.New(t, 0, oneShard)
	for range 3 {
		c.Me().Serve("--label", "keeps=yes")
	}
	c.Settle()
	c.Found()
	on := func(i int) cluster.User { return c.Me().With("KETTLE_DATA=" + c.Nodes[i].Data) }
	on(0).Run(0, "kettle", "init")
	got := c.TempDir()
	on(0).Run(0, "kettle", "pull", oneShard.Name, "--to", got)
	id := on(0).Run(0, "kettle", "hash", got).Stdout
	on(0).Run(0, "kettle", "keep", id, "--label", "keeps=yes")
	c.Await("the order to be met", func() bool { return strings.Contains(on(0).Run(0, "kettle", "keep").Stdout, "on 3 of 3") })
	c.Me().Serve() // It takes over the table.
	c.Me().Serve()
	c.Settle()
	c.Found()
	on(0).Run(0, "kettle", "drain")
	on(1).Run(0, "kettle", "drain")
	on(2).Run(2, "kettle", "drain") // The hub may have replaced the files.
}

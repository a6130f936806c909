package delivery

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestTheCopiesInHeldFoldersAreReadWithoutBeingAsked(t *testing.T) {
	c := cluster.New(t, 0, oneShard)
	n := c.Me().Serve()
	me := n.With("KETTLE_DATA=" + n.Data)
	warns := func() bool { return strings.Contains(me.Run(0, "kettle", "status").Stdout, "held folder has gone bad") }
	me.Run(0, "kettle", "pull", oneShard.Name, "--to", "got") // The hold then gets a copy.
	vfstest.Forge(t, filepath.Join(me.Run(0, "kettle", "path", oneShard.Name).Stdout, shard))
	n.Restart() // The first reading comes at the start.
	c.Await("the warning", warns)
	me.Run(0, "kettle", "path", oneShard.Name)
	if me.Run(0, "kettle", "verify"); warns() {
		t.Error("the warning outlasts the repair")
	}
}

package delivery

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

var oneShard = hub.Repo{Name: "org/model", Files: []hub.File{{Path: shard, Size: 2 << 20}}}

func TestVerifyReadsTheCopiesInHeldFolders(t *testing.T) {
	n := cluster.New(t, 0, oneShard).Me().Serve()
	me := n.With("KETTLE_DATA=" + n.Data)
	me.Run(0, "kettle", "pull", oneShard.Name, "--to", "got") // The hold then gets a copy.
	vfstest.Forge(t, filepath.Join(me.Run(0, "kettle", "path", oneShard.Name).Stdout, shard))
	me.Run(8, "kettle", "verify")
	me.Run(0, "kettle", "path", oneShard.Name)
	me.Run(0, "kettle", "verify")
}

func TestVerifyTakesNoUnfinishedSmallFileForADamagedOne(t *testing.T) {
	c := cluster.New(t, 1000, hub.Repo{Name: "org/small", Files: []hub.File{{Path: "small", Size: 200_000}}})
	n := c.Me().Serve()
	pull := n.Command("kettle", "pull", "--data", n.Data, "org/small")
	c.Must(pull.Start())
	defer func() { _, _ = pull.Process.Kill(), pull.Wait() }()
	c.Await("the download has begun", func() bool { return c.Hub.Sent(cluster.Site) > 0 })
	n.Run(0, "kettle", "verify", "--data", n.Data)
}

func TestAHoldWhoseCopiesCannotFitEvictsNothing(t *testing.T) {
	model := hub.Repo{Name: "org/shards"}
	for i := range 4 {
		model.Files = append(model.Files, hub.File{Path: fmt.Sprint(i, ".bin"), Size: 4 << 20})
	}
	m, disk := newTightMachine(t, model, hub.Repo{Name: "org/cached", Files: []hub.File{{Path: shard, Size: 5 << 20}}})
	root := m.user(0)
	root.Run(0, "kettle", "pull", "org/cached")
	root.Run(0, "kettle", "pull", model.Name, "--to", filepath.Join(disk, "first"))
	root.Run(6, "kettle", "path", model.Name)
	root.Run(0, "kettle", "ls", "org/cached")
}

func TestAPinFollowsAPullThatFoundItsFilesInPlace(t *testing.T) {
	n := cluster.New(t, 0, oneShard).Me().Serve()
	me := n.With("KETTLE_DATA=" + n.Data)
	me.Run(0, "kettle", "pull", oneShard.Name, "--copy", "--to", "got")
	me.Run(0, "kettle", "rm", oneShard.Name)
	me.Run(0, "kettle", "pull", oneShard.Name, "--copy", "--to", "got")
	var verdict error
	if pin := me.Start("kettle", "pin", oneShard.Name)(); pin.Code != 0 {
		verdict = fmt.Errorf("pin exits %d: %s", pin.Code, pin.Stderr)
	}
	knownissue.Expect(t, verdict)
}

func TestVerifyReadsEachOfTheEqualFilesOfAHold(t *testing.T) {
	n := cluster.New(t, 0).Me().Serve()
	me := n.With("KETTLE_DATA=" + n.Data)
	me.Run(0, "sh", "-c", "mkdir twice; head -c 2M /dev/urandom >twice/a; cp twice/a twice/b")
	id := me.Run(0, "kettle", "add", "twice").Stdout
	for _, name := range []string{"a", "b"} {
		held := me.Run(0, "kettle", "path", id).Stdout
		me.Run(0, "kettle", "verify")
		me.Run(0, "sh", "-c", `chmod u+w "$0" && rm -f "$0/$1"`, held, name)
		me.Run(8, "kettle", "verify")
	}
}

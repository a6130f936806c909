package delivery

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAFullNodeGetsThePartOfAnAdditionThatAPeerHas(t *testing.T) {
	c := cluster.New(t, 0, weightsOf("org/old", 3<<20))
	me := c.Me()
	adder, peer, full := c.Me().Serve(), c.Me().Serve(), c.Me().Serve("--quota", "4MiB")
	c.Settle()
	me.Run(0, "sh", "-c", "mkdir two; for name in two/a two/b; do head -c 3M /dev/urandom >$name; done")
	id := me.Run(0, "kettle", "add", "--data", adder.Data, "two").Stdout
	me.Run(0, "kettle", "pull", "--data", peer.Data, id, "--include", "a", "--to", "first")
	me.Run(0, "kettle", "rm", "--data", adder.Data, id)
	me.Run(0, "kettle", "pull", "--data", full.Data, "org/old", "--to", "old")
	time.Sleep(6 * time.Second) // The site may reuse for five seconds the answer that found the adder whole.
	me.Run(0, "kettle", "pull", "--data", full.Data, id, "--include", "a", "--to", "second", "--timeout", "30s")
	me.Run(0, "cmp", "two/a", "second/a")
}

func TestAnAdditionThatIsRefusedAsPrivateKeepsNoRoom(t *testing.T) {
	c := cluster.New(t, 0)
	me := c.Me()
	me = me.With("KETTLE_DATA=" + me.Serve("--quota", "8MiB").Data)
	me.Run(0, "sh", "-c", "mkdir both; head -c 6M /dev/urandom >other; head -c 4M /dev/urandom >both/a; head -c 2M /dev/urandom >both/secret")
	me.Run(0, "kettle", "add", "--private", "both/secret")
	me.Run(4, "kettle", "add", "both")
	me.Run(0, "kettle", "add", "other")
}

func TestFullNodesThatPullEachOthersAdditionAreRefusedAndKeepTheirOwn(t *testing.T) {
	c := cluster.New(t, 0)
	nodes := []*cluster.Node{c.Me().Serve("--quota", "4MiB"), c.Me().Serve("--quota", "4MiB")}
	c.Settle()
	var ids [2]string
	for i, n := range nodes {
		n.Run(0, "sh", "-c", "head -c 3M /dev/urandom >weights")
		ids[i] = n.Run(0, "kettle", "add", "--data", n.Data, "weights").Stdout
	}
	var pulls [2]func() cluster.Result
	for i, n := range nodes {
		pulls[i] = n.Start("kettle", "pull", "--data", n.Data, ids[1-i], "--to", "other")
	}
	for i, n := range nodes {
		if r := pulls[i](); r.Code != 6 {
			t.Errorf("a pull that cannot fit ended with %+v", r)
		}
		n.Run(0, "kettle", "pull", "--data", n.Data, ids[i], "--to", "own")
		n.Run(0, "sh", "-c", "cmp weights own/*")
	}
}

func TestRoomIsMadeForACopyWhileTheRestOfItsAdditionIsAwaited(t *testing.T) {
	m, disk := newTightMachine(t, weightsOf("org/old", 11<<20))
	root, to := m.user(0), filepath.Join(disk, "got")
	root.Run(0, "sh", "-c", "mkdir two; head -c 7M /dev/urandom >two/a; head -c 2M /dev/urandom >two/b")
	id := root.Run(0, "kettle", "add", "two").Stdout
	m.node.Kill()
	root.Run(0, "sh", "-c", `rm "$0"/store/content/*-2097152.sealed`, m.node.Data)
	m.node.Boot()
	root.Run(0, "kettle", "pull", "org/old")
	finish := root.Start("kettle", "pull", id, "--copy", "--to", to)
	m.Await("the stored file is delivered", func() bool { return root.Start("test", "-e", filepath.Join(to, "a"))().Code == 0 })
	root.Run(0, "kettle", "add", "two/b")
	if r := finish(); r.Code != 0 {
		t.Fatalf("the pull ended with %+v", r)
	}
	root.Run(0, "diff", "-r", "-x", ".cache", "two", to)
}

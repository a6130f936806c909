//go:build linux

package delivery

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

var (
	fitsOnce  = hub.Repo{Name: "org/once", Files: []hub.File{{Path: shard, Size: 12 << 20}}}
	fitsTwice = hub.Repo{Name: "org/twice", Files: []hub.File{{Path: shard, Size: 7 << 20}}}
	// Evicting cached makes room for a copy of one of these shards, and not of both.
	inShards = hub.Repo{Name: "org/shards", Files: []hub.File{{Path: "a.bin", Size: 6 << 20}, {Path: "b.bin", Size: 6 << 20}}}
	cached   = hub.Repo{Name: "org/cached", Files: []hub.File{{Path: shard, Size: 4 << 20}}}
)

// onASmallDisk returns root on a machine that has room for one copy of fitsOnce, and no reflinks.
func onASmallDisk(t *testing.T) (*cluster.Cluster, cluster.User) {
	c := cluster.New(t, 0, fitsOnce, fitsTwice, inShards, cached)
	c.User(aliceUID) // skips the test without root
	root := c.Me()
	c.Must(unix.Mount("tmpfs", root.Home, "tmpfs", 0, "size=20m"))
	t.Cleanup(func() { _ = unix.Unmount(root.Home, unix.MNT_DETACH) })
	n := root.Serve("--bootstrap-expect", "1")
	c.Found()
	return c, root.With("KETTLE_DATA=" + n.Data)
}

func order(c *cluster.Cluster, u cluster.User, target string) {
	u.Run(0, "kettle", "keep", target, "--all")
	awaitMet(c, u)
}

// met does not match an order that has yet to see its first version.
var met = regexp.MustCompile(`[1-9] versions?, on 1 of 1`)

func awaitMet(c *cluster.Cluster, u cluster.User) {
	c.Await("the order to be met", func() bool { return met.MatchString(u.Run(0, "kettle", "keep").Stdout) })
}

// awaitRisk waits until the only order has failed for want of a copy, and fails the test if it is met first.
func awaitRisk(t *testing.T, c *cluster.Cluster, u cluster.User) {
	c.Await("the order to name its risk", func() bool {
		orders := u.Start("kettle", "keep")()
		if met.MatchString(orders.Stdout) {
			t.Fatalf("the order is met:\n%s", orders.Stdout)
		}
		return strings.Contains(orders.Stdout+orders.Stderr, "saving over")
	})
}

func TestAnOrderKeepsAHeldModelThatItCannotCopy(t *testing.T) {
	c, root := onASmallDisk(t)
	root.Run(0, "kettle", "path", fitsOnce.Name)
	root.Run(0, "kettle", "keep", fitsOnce.Name, "--all")
	awaitRisk(t, c, root)
	root.Run(0, "kettle", "unhold", fitsOnce.Name)
	root.Run(2, "kettle", "rm", fitsOnce.Name)
	awaitMet(c, root)
}

func TestAnOrderIsNotMetWhileADeliverySharesItsModel(t *testing.T) {
	c, root := onASmallDisk(t)
	delivery := filepath.Join(root.Home, "model")
	root.Run(0, "kettle", "pull", fitsOnce.Name, "--to", delivery)
	root.Run(0, "kettle", "keep", fitsOnce.Name, "--all")
	awaitRisk(t, c, root)
	c.Nodes[0].Kill()
	c.Nodes[0].Boot()
	root.Run(2, "kettle", "rm", fitsOnce.Name)
	awaitRisk(t, c, root)
	c.Must(os.RemoveAll(delivery))
	awaitMet(c, root)
}

func TestCopiesThatCannotAllFitEvictNothing(t *testing.T) {
	c, root := onASmallDisk(t)
	root.Run(0, "kettle", "path", inShards.Name)
	root.Run(0, "kettle", "prefetch", cached.Name, "--all")
	root.Run(0, "kettle", "keep", inShards.Name, "--all")
	awaitRisk(t, c, root)
	root.Run(6, "kettle", "pin", inShards.Name)
	if list := root.Run(0, "kettle", "ls").Stdout; !strings.Contains(list, cached.Name) {
		t.Errorf("the cache has gone:\n%s", list)
	}
}

func TestAnOrderedModelRunsWithoutRoomForACopy(t *testing.T) {
	c, root := onASmallDisk(t)
	order(c, root, fitsOnce.Name)
	var bug error
	if root.Start("kettle", "run", fitsOnce.Name, "--", "true")().Code == 6 {
		bug = errors.New("run exits 6")
	}
	knownissue.Expect(t, bug)
}

func TestAMachineIsDrainedWhileOthersKeepItsOrderedIdentifier(t *testing.T) {
	c := cluster.New(t, 0, public)
	c.Me().Serve()
	for range 3 {
		c.Me().Serve("--label", "keeps=yes")
	}
	c.Settle()
	c.Found()
	on := func(i int) cluster.User { return c.Me().With("KETTLE_DATA=" + c.Nodes[i].Data) }
	path := filepath.Join(c.TempDir(), "weights")
	on(0).Run(0, "sh", "-c", `echo weights >"$0"`, path)
	id := on(0).Run(0, "kettle", "add", path).Stdout
	on(0).Run(0, "kettle", "keep", id, "--label", "keeps=yes")
	c.Await("the order to be met", func() bool { return strings.Contains(on(0).Run(0, "kettle", "keep").Stdout, "on 3 of 3") })
	on(0).Run(0, "kettle", "rm", id)
	on(1).Run(0, "kettle", "drain")
	on(2).Run(0, "kettle", "drain")
	on(3).Run(2, "kettle", "drain") // The other two copies may be wiped.
	relieved := func() bool {
		return on(1).Start("grep", "-r", "relieved", filepath.Join(c.Nodes[1].Data, "orders"))().Code == 0
	}
	c.Await("the relief to be saved", relieved)
	on(1).Run(0, "kettle", "drain", "--undo")
	c.Await("the undo to end the relief", func() bool { return !relieved() })
	on(3).Run(0, "kettle", "drain")
}

func TestAnOrderedFileIsPinnedByItsIdentifier(t *testing.T) {
	c := cluster.New(t, 0)
	adder, keeper := c.Me().Serve(), c.Me().Serve("--label", "keeps=yes")
	c.Settle()
	c.Found()
	adder.Run(0, "sh", "-c", "echo weights >model.bin")
	id, me := adder.Run(0, "kettle", "add", "--data", adder.Data, "model.bin").Stdout, keeper.With("KETTLE_DATA="+keeper.Data)
	me.Run(0, "kettle", "keep", id, "--label", "keeps=yes")
	awaitMet(c, me)
	me.Run(2, "kettle", "rm", id)
	me.Run(0, "kettle", "pin", id)
	if list := me.Run(0, "kettle", "ls").Stdout; strings.Count(list, id[:12]) != 1 {
		t.Errorf("it is not listed once:\n%s", list)
	}
}

func TestNoOrderedVersionMakesWayForACopyOfAHeldOne(t *testing.T) {
	c, root := onASmallDisk(t)
	root.Run(0, "kettle", "keep", fitsTwice.Name, "--all", "--newest", "2", "--interval", "1h")
	awaitMet(c, root)
	c.Inject(hub.Fault{Kind: hub.MoveBranch})
	c.Await("the new version is held", func() bool {
		root.Run(0, "kettle", "unhold", fitsTwice.Name)
		root.Run(0, "kettle", "path", fitsTwice.Name)
		return strings.Count(root.Run(0, "kettle", "ls").Stdout, fitsTwice.Name) == 2
	})
	root.Run(0, "kettle", "keep", fitsTwice.Name, "--all", "--newest", "2", "--interval", "1s")
	c.Await("the order to see it", func() bool { return strings.Contains(root.Run(0, "kettle", "keep").Stdout, "2 versions") })
	awaitRisk(t, c, root)
	root.Run(0, "kettle", "unhold", fitsTwice.Name)
	awaitMet(c, root)
	if sent := c.Hub.Sent(cluster.Site); sent >= 3*fitsTwice.Files[0].Size {
		t.Errorf("the older version was evicted: the hub has sent %d bytes", sent)
	}
}

func TestAnOrderForOneFileOfSeveralKeepsItsIdentifier(t *testing.T) {
	c := cluster.New(t, 0)
	adder, keeper := c.Me().Serve(), c.Me().Serve("--label", "keeps=yes")
	c.Settle()
	c.Found()
	me := adder.With("KETTLE_DATA=" + adder.Data)
	me.Run(0, "sh", "-c", "mkdir own; echo a >own/a; echo b >own/b")
	id := me.Run(0, "kettle", "add", "own").Stdout
	me.Run(0, "kettle", "keep", id, "--label", "keeps=yes", "--include", "a")
	awaitMet(c, me)
	me.Run(5, "kettle", "rm", id, "--all")
	keeper.Stop()
	c.Must(os.RemoveAll(filepath.Join(keeper.Data, "catalog")))
	keeper.Boot()
	me.Run(0, "kettle", "pull", "--data", keeper.Data, id, "--include", "a", "--to", "got")
	me.Run(0, "cmp", "own/a", "got/a")
}

func TestTheMachineThatAddedAnOrderedIdentifierIsDrainedForGood(t *testing.T) {
	c := cluster.New(t, 0)
	adder := c.Serve(3)[2]
	c.Found()
	me := adder.With("KETTLE_DATA=" + adder.Data)
	me.Run(0, "sh", "-c", "echo weights >model.bin")
	id := me.Run(0, "kettle", "add", "model.bin").Stdout
	me.Run(0, "kettle", "keep", id, "--all")
	c.Await("the order to be met", func() bool { return strings.Contains(me.Run(0, "kettle", "keep").Stdout, "on 3 of 3") })
	me.Run(2, "kettle", "drain")
	me.Run(0, "kettle", "rm", id)
	me.Run(0, "kettle", "drain")
	c.Await("the relief to be recorded", func() bool { return me.Start("grep", "-rq", "relieved", adder.Data+"/orders")().Code == 0 })
}

func TestAnOrderedFileOfARemovedRepositoryIsPulledInAnOutage(t *testing.T) {
	repo := hub.Repo{Name: "org/nested", Files: []hub.File{{Path: "x/" + shard, Size: 2 << 20}, {Path: "a.txt", Size: 1}}}
	c := cluster.New(t, 0, repo)
	me := c.Me().With("KETTLE_DATA=" + c.Me().Serve("--bootstrap-expect", "1").Data)
	me.Run(0, "kettle", "pull", repo.Name, "--to", "got")
	id := strings.Fields(me.Run(0, "kettle", "hash", "got/x/"+shard).Stdout)[0]
	c.Found()
	order(c, me, id)
	me.Run(0, "kettle", "rm", repo.Name)
	c.Nodes[0].Restart()
	c.Inject(hub.Fault{Kind: hub.Outage})
	me.Run(0, "kettle", "pull", id, "--to", "again", "--timeout", "90s")
	me.Run(0, "cmp", "got/x/"+shard, "again/"+shard)
}

//go:build linux

package delivery

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

var fitsOnce = hub.Repo{Name: "org/once", Files: []hub.File{{Path: shard, Size: 12 << 20}}}

// onASmallDisk returns root on a machine that has room for one copy of fitsOnce, and no reflinks.
func onASmallDisk(t *testing.T) (*cluster.Cluster, cluster.User) {
	c := cluster.New(t, 0, fitsOnce)
	c.User(aliceUID) // skips the test without root
	root := c.Me()
	c.Must(unix.Mount("tmpfs", root.Home, "tmpfs", 0, "size=20m"))
	t.Cleanup(func() { _ = unix.Unmount(root.Home, unix.MNT_DETACH) })
	return c, root.With("KETTLE_DATA=" + root.Serve("--bootstrap-expect", "1").Data)
}

func order(c *cluster.Cluster, u cluster.User, target string) {
	u.Run(0, "kettle", "keep", target, "--all")
	c.Await("the order to be met", func() bool { return strings.Contains(u.Run(0, "kettle", "keep").Stdout, "on 1 of 1") })
}

func TestAnOrderKeepsAHeldModelThatItCannotCopy(t *testing.T) {
	c, root := onASmallDisk(t)
	root.Run(0, "kettle", "path", fitsOnce.Name)
	order(c, root, fitsOnce.Name)
	root.Run(0, "kettle", "unhold", fitsOnce.Name)
	root.Run(2, "kettle", "rm", fitsOnce.Name)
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
	c.Serve(3)
	on := func(i int) cluster.User { return c.Me().With("KETTLE_DATA=" + c.Nodes[i].Data) }
	path := filepath.Join(c.TempDir(), "weights")
	on(0).Run(0, "sh", "-c", `echo weights >"$0"`, path)
	on(0).Run(0, "kettle", "keep", on(0).Run(0, "kettle", "add", path).Stdout, "--all")
	c.Await("the order to be met", func() bool { return strings.Contains(on(0).Run(0, "kettle", "keep").Stdout, "on 3 of 3") })
	var bug error
	if on(2).Start("kettle", "drain")().Code == 2 {
		bug = errors.New("drain exits 2")
	}
	knownissue.Expect(t, bug)
}

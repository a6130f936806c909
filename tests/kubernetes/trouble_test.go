package kubernetes

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAMountedVolumeOutlastsItsHoldsRecord(t *testing.T) {
	k, n := newMachine(t, public)
	stays, passes := k.request("stays", public.Name), k.request("passes", public.Name)
	k.publish(stays, codes.OK)
	n.Kill()
	records, _ := filepath.Glob(filepath.Join(n.Data, "holds", "*", ".record"))
	k.Must(os.Truncate(records[0], 0))
	n.Boot()
	k.publish(passes, codes.OK)
	k.unpublish(passes)
	n.Run(0, "kettle", "unhold", "--data", n.Data, public.Name)
	k.Holds(stays.TargetPath, public.Name)
	if t.Failed() {
		return
	}
	k.Await("the driver has named the volume", func() bool { return strings.Contains(list(n), "for 1 volume") })
	k.unpublish(stays)
	k.Await("nothing is held", func() bool { return !strings.Contains(list(n), "held") })
}

func TestAPodsOwnHoldDoesNotKeepItFromStartingAfterAReboot(t *testing.T) {
	k, _ := newMachine(t, public, other)
	pod := k.request("pod", public.Name)
	k.publish(pod, codes.OK)
	k.Must(unix.Unmount(pod.TargetPath, 0))
	pod.VolumeContext["model"] = other.Name // To the store, this is the same as a branch that has moved.
	k.publish(pod, codes.OK)
	k.Holds(pod.TargetPath, other.Name)
}

// newSmallDisk starts a daemon and its driver on a disk of their own, and returns a function that takes all free space.
func newSmallDisk(t *testing.T, repos ...hub.Repo) (k *kubelet, n *cluster.Node, fill func()) {
	c := cluster.New(t, 0, repos...)
	user := c.User(daemonUID)
	data := filepath.Join(user.Home, "data")
	c.Must(os.Mkdir(data, 0o755))
	if err := unix.Mount("data", data, "tmpfs", 0, "size=64m,mode=755"); err != nil {
		cluster.Missing(t, "the right to mount")
	}
	t.Cleanup(func() { _ = unix.Unmount(data, unix.MNT_DETACH) })
	c.Must(os.Chown(data, daemonUID, -1))
	n = user.Serve()
	return newKubelet(c, data), n, func() { c.Me().Run(1, "dd", "if=/dev/zero", "bs=4k", "of="+filepath.Join(data, "scratch")) }
}

func TestDeletingAPodEndsItsHoldOnAFullDisk(t *testing.T) {
	k, n, fill := newSmallDisk(t, public)
	pod := k.request("pod", public.Name)
	k.publish(pod, codes.OK)
	fill()
	k.unpublish(pod)
	k.Await("nothing is held", func() bool { return !strings.Contains(list(n), "held") })
}

func TestAHoldOfStoredFilesMakesRoomForItself(t *testing.T) {
	old := hub.Repo{Name: "org/old", Files: []hub.File{{Path: shard, Size: 24 << 20}}}
	k, n, fill := newSmallDisk(t, public, old)
	first, second := k.request("first", public.Name), k.request("second", public.Name)
	n.Run(0, "kettle", "pull", "--data", n.Data, old.Name, "--to", "old")
	k.publish(first, codes.OK)
	n.Restart() // This closes the files.
	fill()
	k.publish(second, codes.OK)
	k.Holds(second.TargetPath, public.Name)
}

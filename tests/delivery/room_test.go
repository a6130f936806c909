package delivery

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestSmallFilesThatFitOnlyOnceOnTheStoresDiskEvictNothing(t *testing.T) {
	old := hub.Repo{Name: "org/old", Files: []hub.File{{Path: shard, Size: 8 << 20}}}
	small := hub.Repo{Name: "org/small"}
	for i := range 20 {
		small.Files = append(small.Files, hub.File{Path: fmt.Sprint(i), Size: 512 << 10})
	}
	c := cluster.New(t, 0, old, small)
	c.User(aliceUID) // skips the test without root
	disk := c.Me().Home
	c.Must(unix.Mount("tmpfs", disk, "tmpfs", 0, "size=16m"))
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	me := c.Me().With("KETTLE_DATA="+filepath.Join(disk, "data"), "KETTLE_HUB="+c.Hub.URL(cluster.Site))
	me.Run(0, "kettle", "pull", old.Name, "--to", "got")

	me.Run(6, "kettle", "pull", small.Name, "--to", filepath.Join(disk, "got"))
	c.Must(os.RemoveAll(filepath.Join(disk, "got")))
	c.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	me.Run(0, "kettle", "pull", old.Name, "--to", "again", "--timeout", "1m")
}

func TestAKilledDaemonStartsOnADiskWithoutFreeInodes(t *testing.T) {
	c := cluster.New(t, 0, public)
	c.User(aliceUID) // skips the test without root
	root := c.Me()
	c.Must(unix.Mount("tmpfs", root.Home, "tmpfs", 0, "size=64m,nr_inodes=200"))
	t.Cleanup(func() { _ = unix.Unmount(root.Home, unix.MNT_DETACH) })
	m := machine{c, root.Serve()}
	m.user(0).Run(0, "kettle", "pull", public.Name, "--to", "got")
	m.node.Kill()
	for i := 0; os.WriteFile(filepath.Join(root.Home, fmt.Sprint(i)), nil, 0o600) == nil; i++ {
	}
	m.node.Boot()
	m.user(0).Run(0, "kettle", "rm", public.Name)
}

func TestAPullIsNotRefusedRoomThatIsThere(t *testing.T) {
	twice := hub.Repo{Name: "org/twice", Files: []hub.File{
		{Path: shard, Size: 4 << 20, Content: "the same"}, {Path: "copy/" + shard, Size: 4 << 20, Content: "the same"},
	}}
	m := newMachine(t, 0, twice)
	for _, size := range []string{"size=0", "size=6m"} {
		root := m.user(0)
		m.Must(unix.Mount("tmpfs", root.Home, "tmpfs", 0, size))
		t.Cleanup(func() { _ = unix.Unmount(root.Home, unix.MNT_DETACH) })
		m.Holds(root.Run(0, "kettle", "pull", twice.Name).Stdout, twice.Name)
	}
}

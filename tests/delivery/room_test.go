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

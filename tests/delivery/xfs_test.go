package delivery

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// mountXFS gives a user's home a small XFS of its own.
func mountXFS(c *cluster.Cluster, u cluster.User) {
	c.User(aliceUID) // skips the test without root
	image := filepath.Join(c.TempDir(), "image")
	if _, err := exec.LookPath("mkfs.xfs"); err != nil {
		cluster.Missing(c.T, "mkfs.xfs")
	}
	u.Run(0, "sh", "-c", `truncate -s 320M "$0" && "$1" -q "$0"`, image, u.Command("mkfs.xfs").Path)
	if out, err := exec.CommandContext(c.Context(), "mount", "-o", "loop", image, u.Home).CombinedOutput(); err != nil {
		c.Skipf("this kernel cannot mount an XFS on a loop device: %s", out)
	}
	c.Cleanup(func() { _ = unix.Unmount(u.Home, unix.MNT_DETACH) })
}

func TestADaemonStartsOnAFullXFS(t *testing.T) {
	c := cluster.New(t, 0, public)
	root := c.Me()
	mountXFS(c, root)
	m := machine{c, root.Serve()}
	me := m.user(0)
	me.Run(0, "kettle", "pull", public.Name, "--to", "got")
	me.Run(0, "kettle", "pin", public.Name)
	filler, err := os.Create(filepath.Join(root.Home, "filler"))
	c.Must(err)
	defer filler.Close()
	var end int64
	for _, stop := range []func(){m.node.Stop, m.node.Kill, m.node.Stop} {
		stop()
		for step := int64(64 << 20); step >= 4<<10; step /= 2 {
			for unix.Fallocate(int(filler.Fd()), 0, end, step) == nil {
				end += step
			}
		}
		m.node.Boot()
	}
	m.Holds(me.Run(0, "kettle", "pull", public.Name, "--to", "again").Stdout, public.Name)
	me.Run(0, "kettle", "unpin", public.Name)
	me.Run(0, "kettle", "rm", public.Name)
}

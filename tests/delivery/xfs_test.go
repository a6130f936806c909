package delivery

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// mountOwn gives a user's home a small filesystem of its own, and returns the path of its image.
func mountOwn(c *cluster.Cluster, u cluster.User, filesystem string) string {
	c.User(aliceUID) // skips the test without root
	image := filepath.Join(c.TempDir(), "image")
	if _, err := exec.LookPath("mkfs." + filesystem); err != nil {
		cluster.Missing(c.T, "mkfs."+filesystem)
	}
	u.Run(0, "sh", "-c", `truncate -s 320M "$0" && "$1" -q "$0"`, image, u.Command("mkfs."+filesystem).Path)
	if out, err := exec.CommandContext(c.Context(), "mount", "-o", "loop", image, u.Home).CombinedOutput(); err != nil {
		c.Skipf("this kernel cannot mount %s on a loop device: %s", filesystem, out)
	}
	c.Cleanup(func() { _ = unix.Unmount(u.Home, unix.MNT_DETACH) })
	return image
}

func TestADaemonStartsOnAFullXFS(t *testing.T) {
	c := cluster.New(t, 0, public)
	root := c.Me()
	mountOwn(c, root, "xfs")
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

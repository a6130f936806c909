package delivery

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// cutPower makes the filesystem on a user's home lose all that has not reached its image, and mounts it again.
func cutPower(c *cluster.Cluster, u cluster.User, n *cluster.Node, image string) {
	const shutDown, withoutFlush = 0x8004587d, 2 // FS_IOC_SHUTDOWN and FS_SHUTDOWN_FLAGS_NOLOGFLUSH
	home, err := os.Open(u.Home)
	c.Must(err)
	options := "loop"
	if vfs.FilesystemType(u.Home) == "xfs" { // It refuses the UUID of a filesystem that is still mounted in some namespace.
		options += ",nouuid"
	}
	c.Must(errors.Join(unix.IoctlSetPointerInt(int(home.Fd()), shutDown, withoutFlush), home.Close()))
	n.Kill()
	c.Await("the filesystem to be unused", func() bool { return unix.Unmount(u.Home, 0) == nil })
	// Another test's mount namespace may still have the dead filesystem, and mount would use that again for the same file.
	c.Must(exec.CommandContext(c.Context(), "cp", "--sparse=always", image, image+".next").Run())
	c.Must(os.Rename(image+".next", image))
	c.Must(exec.CommandContext(c.Context(), "mount", "-o", options, image, u.Home).Run())
	n.Boot()
}

func TestManySmallFilesSurviveAPowerCutAsTheirCommandEnds(t *testing.T) {
	for _, filesystem := range []string{"ext4", "xfs"} {
		t.Run(filesystem, func(t *testing.T) {
			c := cluster.New(t, 0, public)
			root, original := c.Me(), c.TempDir()
			for i := range 600 {
				path := filepath.Join(original, strconv.Itoa(i/100), strconv.Itoa(i))
				c.Must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, bytes.Repeat([]byte(path), 1+i%200), 0o644)))
			}
			image := mountOwn(c, root, filesystem)
			n := root.Serve()
			root.Run(0, "sync", "--file-system", root.Home) // for the fleet key
			me := root.With("KETTLE_DATA=" + n.Data)
			id := me.Run(0, "kettle", "add", original).Stdout
			cutPower(c, root, n, image)
			for _, command := range [][]string{{"pull", id, "--to", filepath.Join(root.Home, "got")}, {"path", id}} {
				folder := me.Run(0, "kettle", command...).Stdout
				cutPower(c, root, n, image)
				if filesystem == "ext4" && command[0] == "pull" { // No attribute has room for this pull's record.
					me.Run(0, "sh", "-c", `cd "$0" && rm .cache/huggingface/.kettle-pull-* && rmdir -p .cache/huggingface`, folder)
				}
				me.Run(0, "diff", "-r", original, folder)
			}
		})
	}
}

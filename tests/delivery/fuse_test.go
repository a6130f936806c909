package delivery

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// mountFUSE serves a filesystem at dir until the test ends, or unmount is called.
func mountFUSE(c *cluster.Cluster, filesystem fuse.RawFileSystem, dir string) (unmount func()) {
	c.Must(os.MkdirAll(dir, 0o755))
	server, err := fuse.NewServer(filesystem, dir, &fuse.MountOptions{Name: "sshfs", DirectMountStrict: true, DisableXAttrs: true})
	if err != nil {
		c.Skip("this test needs root and FUSE:", err)
	}
	go server.Serve()
	// Any mount namespace that is made meanwhile, by any process, gets a copy of the mount. The server ends only when the
	// last copy has gone, or when its connection is cut by force.
	unmount = func() {
		if unix.Unmount(dir, unix.MNT_FORCE|unix.MNT_DETACH) == nil {
			server.Wait()
		}
	}
	c.Cleanup(unmount)
	c.Must(server.WaitMount())
	return unmount
}

func loopback(c *cluster.Cluster) fuse.RawFileSystem {
	root, err := fusefs.NewLoopbackRoot(c.Me().Home)
	c.Must(err)
	return fusefs.NewNodeFS(root, &fusefs.Options{})
}

func TestAFUSEMountEndsThoughAnotherNamespaceHasACopy(t *testing.T) {
	c := cluster.New(t, 0)
	unmount := mountFUSE(c, loopback(c), filepath.Join(c.Me().Home, "mount"))
	bystander := exec.CommandContext(t.Context(), "sleep", "3600")
	bystander.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	c.Must(bystander.Start())
	t.Cleanup(func() { _ = bystander.Wait() })
	unmount()
}

// unsyncedTop is a disk that fails every sync of its top folder.
type unsyncedTop struct{ fuse.RawFileSystem }

func (u unsyncedTop) FsyncDir(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if in.NodeId == fuse.FUSE_ROOT_ID {
		return fuse.EIO
	}
	return fuse.OK
}

func TestAPullFailsUnlessItsFoldersNameIsDurable(t *testing.T) {
	c := cluster.New(t, 0, public)
	me := c.Me().With("KETTLE_DATA=" + c.Serve(1)[0].Data)
	mountFUSE(c, unsyncedTop{loopback(c)}, filepath.Join(me.Home, "disk"))
	for _, place := range [][]string{{"--to", "disk/a"}, {"--to", "disk/b/c/d"}, {"--cache-dir", "disk/e/f"}} {
		for try := range 2 { // The second finds the folder that the first has made.
			r := me.Start("kettle", append([]string{"pull", public.Name}, place...)...)()
			if r.Code == 0 || !strings.Contains(r.Stderr, "input/output error") {
				t.Errorf("try %d with %v ends with %+v", try, place, r)
			}
		}
	}
}

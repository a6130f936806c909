//go:build linux

package operations

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestTheEndpointMakesRoomForItsRecord(t *testing.T) {
	pinned := repo("org/first", 1, 1<<20)
	s := newSite(t, 0, nil, pinned, repo("org/second", 1, 2<<20))
	n := s.addNode()
	s.check(os.Mkdir(n.data(), 0o755))
	if err := unix.Mount("tmpfs", n.data(), "tmpfs", 0, "mode=755,size=8m"); err != nil {
		cluster.Missing(t, "root, to mount a small disk: "+err.Error())
	}
	t.Cleanup(func() { unix.Unmount(n.data(), unix.MNT_DETACH) })
	n.start()
	n.pull("org/first")()
	n.pull("org/second")()
	n.run(0, "pin", "org/first")
	if err := os.WriteFile(filepath.Join(n.data(), "filler"), make([]byte, 8<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the disk did not fill: %v", err)
	}
	s.await("the stored file is served by its branch", func() bool {
		resp, err := web.Client.Get("http://" + n.http + "/org/first/resolve/main/" + pinned.Files[0].Path)
		return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
	})
}

func TestAPinnedReleaseCanBeRemovedFromAFullDisk(t *testing.T) {
	s := newSite(t, 0, nil, repo("org/first", 1, 1<<20), repo("org/second", 1, 1<<20))
	n := s.addNode()
	s.check(os.Mkdir(n.data(), 0o755))
	if err := unix.Mount("tmpfs", n.data(), "tmpfs", 0, "mode=755,size=4m"); err != nil {
		cluster.Missing(t, "root, to mount a small disk: "+err.Error())
	}
	t.Cleanup(func() { unix.Unmount(n.data(), unix.MNT_DETACH) })
	n.start()
	n.pull("org/first")()
	n.pull("org/second")()
	n.run(0, "pin", "org/first", "org/second")
	if err := os.WriteFile(filepath.Join(n.data(), "filler"), make([]byte, 4<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the disk did not fill: %v", err)
	}

	n.run(0, "unpin", "org/first")
	n.run(0, "rm", "org/first")
	n.stop()
	n.start()
	s.contains(n.run(2, "rm", "org/second"), "is pinned")
}

func TestTheEndpointServesABranchThoughNothingCanBeEvicted(t *testing.T) {
	pinned := repo("org/first", 16, 64<<10)
	s := newSite(t, 0, nil, pinned)
	n := s.addNode()
	s.check(os.Mkdir(n.data(), 0o755))
	if err := unix.Mount("tmpfs", n.data(), "tmpfs", 0, "mode=755,size=8m"); err != nil {
		cluster.Missing(t, "root, to mount a small disk: "+err.Error())
	}
	t.Cleanup(func() { unix.Unmount(n.data(), unix.MNT_DETACH) })
	n.start()
	n.pull("org/first")()
	n.run(0, "pin", "org/first")
	if err := os.WriteFile(filepath.Join(n.data(), "filler"), make([]byte, 8<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the disk did not fill: %v", err)
	}
	for _, file := range pinned.Files { // Their records use up any block that the daemon frees meanwhile.
		resp, err := web.Client.Get("http://" + n.http + "/org/first/resolve/main/" + file.Path)
		s.check(err)
		s.check(resp.Body.Close())
		if resp.StatusCode != http.StatusOK {
			t.Fatal(resp.Status)
		}
	}
}

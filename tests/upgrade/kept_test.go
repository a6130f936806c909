package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestEarlierAdditionsBecomeKept(t *testing.T) {
	eachFormat(t, func(t *testing.T, commit string) {
		c := cluster.New(t, 0, model("org/part"))
		n := c.Me().Running(commit).Serve()
		n.Run(0, "sh", "-c", `mkdir folder; echo {} >folder/config.json
			for name in folder/w.bin linked.bin secret.bin; do head -c 2M /dev/urandom >$name; done
			chmod a-w linked.bin; cp linked.bin right.bin`)
		folder, linked := kettle(n, 0, "add", "folder").Stdout, kettle(n, 0, "add", "linked.bin").Stdout
		kettle(n, 0, "add", "--private", "secret.bin")
		kettle(n, 0, "pull", "org/part", "--include", "config.json", "--to", "part")
		kettle(n, 0, "pin", "org/part")
		n.Stop()

		n.Upgrade()
		c.Await("the addition has an inode of its own", func() bool {
			var stat unix.Stat_t
			return unix.Stat(filepath.Join(n.Home, "linked.bin"), &stat) == nil && stat.Nlink == 1
		})
		n.Run(0, "sh", "-c", "chmod u+w linked.bin; echo spoilt >linked.bin")
		kettle(n, 0, "gc", "--unused-for", "1ns")
		kettle(n, 0, "verify")
		if status := kettle(n, 0, "status").Stdout; !strings.Contains(status, "6.0 MiB added, 100 B pinned") {
			t.Errorf("the status is %s", status)
		}
		kettle(n, 0, "pull", folder, "--to", "got")
		kettle(n, 0, "pull", linked, "--to", "got")
		n.Run(0, "sh", "-c", "cmp folder/w.bin got/w.bin && cmp right.bin got/linked.bin")

		kettle(n, 0, "rm", folder, "private-additions")
		removeAsAdvised(n, linked)
		kettle(n, 0, "unpin", "org/part")
		n.Restart()
		if status := kettle(n, 0, "status").Stdout; strings.Contains(status, "Kept") {
			t.Errorf("the status is still %s", status)
		}
	})
}

// disguisedAddition returns a stopped node with an addition that nothing tells from a copy of another machine's.
func disguisedAddition(c *cluster.Cluster, commit string) (_ *cluster.Node, id string) {
	n := c.Me().Running(commit).Serve()
	n.Run(0, "sh", "-c", "mkdir folder; echo {} >folder/config.json; head -c 2M /dev/urandom >folder/w.bin")
	id = kettle(n, 0, "add", "folder").Stdout
	n.Stop()
	// It is as if storing the files had taken a while, and their second names had been evicted.
	n.Run(0, "sh", "-c", `cd "$0"/store/content; rm git-*; touch *.sealed`, n.Data)
	return n, id
}

// addPrivately adds a private repository's files, and then pulls them by its name.
func addPrivately(c *cluster.Cluster, n *cluster.Node, name string) {
	folder := c.Me().With("HF_ENDPOINT="+c.Hub.URL(cluster.Site), "HF_TOKEN=token").
		Run(0, "kettle", "pull", "--data", "other", name, "--to", c.TempDir(), "--copy").Stdout
	kettle(n, 0, "add", "--private", filepath.Join(folder, "weights.bin"))
	kettle(n, 0, "pull", name, "--to", "pulled")
}

func wantKept(c *cluster.Cluster, n *cluster.Node, want string) {
	c.Helper()
	kettle(n, 0, "gc", "--unused-for", "1ns")
	if status := kettle(n, 0, "status").Stdout; !strings.Contains(status, want) {
		c.Errorf("the status lacks %q: %s", want, status)
	}
}

func TestWhatMayHaveBeenAddedIsKept(t *testing.T) {
	eachFormat(t, func(t *testing.T, commit string) {
		c := cluster.New(t, 0)
		n, id := disguisedAddition(c, commit)
		n.Upgrade()
		wantKept(c, n, "2.0 MiB added")
		kettle(n, 0, "pull", id, "--to", "got")
		n.Run(0, "cmp", "folder/w.bin", "got/w.bin")
	})
}

func TestAPrivateAdditionThatWasPulledIsKept(t *testing.T) {
	t.Parallel()
	for name, between := range map[string][]string{"at once": nil, "after a conversion that left it as cache": {cluster.Format3}} {
		t.Run(name, func(t *testing.T) {
			repo := model("org/gated")
			repo.Access, repo.Tokens = hub.Private, []string{"token"}
			c := cluster.New(t, 0, repo)
			n := c.Me().With("HF_TOKEN=token").Running(cluster.Format2).Serve()
			addPrivately(c, n, repo.Name)
			n.Stop()
			for _, commit := range between {
				runOnce(n, commit)
			}
			n.Upgrade()
			wantKept(c, n, "3.0 MiB added")
		})
	}
}

// boot starts a stopped node with an earlier release.
func boot(n *cluster.Node, commit string) {
	n.User = n.Running(commit)
	n.Boot()
}

func runOnce(n *cluster.Node, commit string) {
	boot(n, commit)
	n.Stop()
}

// copyWithoutTimes dates a stopped node's folder as `cp -r` would, if the content took longest.
func copyWithoutTimes(n *cluster.Node) {
	n.Run(0, "sh", "-c", `find "$0" -type f -exec touch {} + && touch "$0"/store/content/*`, n.Data)
}

func TestAnAdditionThatAnEarlierConversionLeftAsCacheIsKept(t *testing.T) {
	t.Parallel()
	for _, last := range []string{cluster.Format3, cluster.Format4} {
		for _, copied := range []bool{false, true} {
			t.Run(fmt.Sprint(last, " copied ", copied), func(t *testing.T) {
				c := cluster.New(t, 0)
				n, id := disguisedAddition(c, cluster.Format2)
				time.Sleep(vfs.Backdate) // A sealed file is dated that long before it is stored.
				runOnce(n, cluster.Format3)
				if copied {
					copyWithoutTimes(n)
				}
				boot(n, last)
				other := c.Me().Running(last).Serve()
				c.Settle()
				other.Run(0, "sh", "-c", "head -c 1M /dev/urandom >later.bin")
				kettle(n, 0, "pull", kettle(other, 0, "add", "later.bin").Stdout, "--to", "later") // This is surely cache.
				missed := copied || last == cluster.Format3
				if list := kettle(n, 0, "ls").Stdout; missed && strings.Contains(list, "added by") {
					t.Fatalf("the earlier conversion has kept it: %s", list)
				}
				other.Stop()
				n.Stop()
				n.Upgrade()
				wantKept(c, n, "2.0 MiB added")
				kettle(n, 0, "verify", id)
			})
		}
	}
}

func TestASecondUpgradeKeepsWhatWasPinnedInBetween(t *testing.T) {
	c := cluster.New(t, 0, model("org/model"))
	n := c.Me().Running(cluster.Format2).Serve()
	kettle(n, 0, "pull", "org/model", "--include", "config.json", "--to", "part")
	kettle(n, 0, "pin", "org/model")
	n.Stop()
	n.Run(0, "tar", "-C", n.Data, "-cf", "backup.tar", ".")
	n.Upgrade()
	n.Stop()
	n.Run(0, "tar", "-C", n.Data, "-xf", "backup.tar")
	boot(n, cluster.Format2)
	kettle(n, 0, "pull", "org/model", "--to", "whole")
	kettle(n, 0, "pin", "org/model")
	n.Stop()
	n.Upgrade()
	wantKept(c, n, "3.0 MiB pinned")
}

func TestAConversionThatFindsNoRoomLeavesTheFolderToItsRelease(t *testing.T) {
	everyFormat(t, func(t *testing.T, commit string) {
		c := cluster.New(t, 0)
		c.User(60002) // skips the test without root
		disk, me := c.Me().Running(commit), c.Me()
		c.Must(unix.Mount("tmpfs", disk.Home, "tmpfs", 0, "size=16m"))
		t.Cleanup(func() { _ = unix.Unmount(disk.Home, unix.MNT_DETACH) })
		n := disk.Serve()
		me.Run(0, "sh", "-c", "mkdir own; echo {} >own/config.json; head -c 2M /dev/urandom >own/w.bin")
		id := kettle(n, 0, "add", filepath.Join(me.Home, "own")).Stdout
		n.Stop()
		filler := filepath.Join(disk.Home, "filler")
		if os.WriteFile(filler, make([]byte, 16<<20), 0o600) == nil {
			t.Fatal("the disk is not full")
		}

		const noSpace = 6
		me.Run(noSpace, "kettle", "serve", "--data", n.Data, "--hub", c.Hub.URL(cluster.Site), "--site", cluster.Site,
			"--listen", n.Listen, "--join", n.Listen, "--key-file", filepath.Join(disk.Home, "key"))
		c.Must(os.Remove(filler))
		n.Boot()
		kettle(n, 0, "gc")
		kettle(n, 0, "pull", id, "--to", filepath.Join(me.Home, "got"))
		me.Run(0, "diff", "-r", "own", "got")
		n.Stop()
		n.Upgrade()
		wantKept(c, n, "2.0 MiB added")
	})
}

func TestAnEarlierRecordOfPinsThatIsDamagedKeepsEverything(t *testing.T) {
	eachFormat(t, func(t *testing.T, commit string) {
		c := cluster.New(t, 0, model("org/pinned"))
		n := c.Me().Running(commit).Serve()
		kettle(n, 0, "pull", "org/pinned", "--copy", "--to", "first")
		kettle(n, 0, "pin", "org/pinned")
		n.Stop()
		n.Run(0, "sh", "-c", `sed -i s/org/gro/ "$0"/pins*`, n.Data)
		n.Upgrade()
		kettle(n, 0, "gc", "--unused-for", "1ns")
		kettle(n, 0, "pin", "org/pinned") // That fails unless it is whole.
		kettle(n, 0, "unpin", "lost-pins")
	})
}

func TestAFolderOnAFullDiskIsConverted(t *testing.T) {
	everyFormat(t, func(t *testing.T, commit string) {
		c := cluster.New(t, 0, model("org/cached"), model("org/pinned"))
		c.User(60002) // skips the test without root
		disk, me := c.Me().Running(commit), c.Me()
		c.Must(unix.Mount("tmpfs", disk.Home, "tmpfs", 0, "size=16m"))
		t.Cleanup(func() { _ = unix.Unmount(disk.Home, unix.MNT_DETACH) })
		n := disk.Serve()
		me = me.With("KETTLE_DATA=" + n.Data)
		me.Run(0, "sh", "-c", "head -c 2M /dev/urandom >own")
		id := kettle(n, 0, "add", filepath.Join(me.Home, "own")).Stdout
		for _, name := range []string{"org/pinned", "org/cached"} {
			kettle(n, 0, "pull", name, "--to", filepath.Join(me.Home, name))
		}
		kettle(n, 0, "pin", "org/pinned")
		n.Stop()
		if os.WriteFile(filepath.Join(disk.Home, "filler"), make([]byte, 16<<20), 0o600) == nil {
			t.Fatal("the disk is not full")
		}

		c.Inject(hub.Fault{Kind: hub.Outage})
		n.Upgrade()
		c.Holds(me.Run(0, "kettle", "pull", "org/pinned").Stdout, "org/pinned")
		me.Run(0, "kettle", "pull", id, "--to", "got")
		me.Run(0, "cmp", "own", "got/own")
	})
}

func TestADrainDoesNotVouchForAnEarlierDaemon(t *testing.T) {
	c := cluster.New(t, 0)
	n, _ := c.Me().Running(cluster.Format2).Serve(), c.Me().Running(cluster.Format2).Serve()
	c.Settle()
	kettle(n, 0, "add", "key")
	c.Me().Run(2, "kettle", "drain", "--data", n.Data)
}

func TestAnAdditionThatWasAlsoPublishedIsKept(t *testing.T) {
	c := cluster.New(t, 0)
	n := c.Me().Running(cluster.Format1).Serve("--namespace", "team")
	c.Me().Running(cluster.Format1).Serve("--namespace", "team")
	c.Settle()
	n.Run(0, "sh", "-c", "mkdir folder; head -c 2M /dev/urandom >folder/w.bin")
	id := kettle(n, 0, "add", "folder").Stdout
	kettle(n, 0, "publish", "folder", "team/model@v1")
	n.Stop()
	n.Upgrade()
	if list := kettle(n, 0, "ls", id).Stdout; !strings.Contains(list, "added by") {
		t.Errorf("it would go with its tag: %s", list)
	}
}

func TestAFolderOnADiskThatTakesNoWritesIsLeftToItsRelease(t *testing.T) {
	t.Parallel()
	const noSpace, badDisk = 6, 7
	for name, fault := range map[string]struct {
		code        int
		spoil, mend func(dir string) error
	}{
		"read-only": {
			badDisk,
			func(dir string) error { return unix.Mount("", dir, "", unix.MS_REMOUNT|unix.MS_RDONLY, "") },
			func(dir string) error { return unix.Mount("", dir, "", unix.MS_REMOUNT, "") },
		},
		"full": {
			noSpace,
			func(dir string) error {
				_ = os.WriteFile(filepath.Join(dir, "filler"), make([]byte, 16<<20), 0o600)
				return nil
			},
			func(dir string) error { return os.Remove(filepath.Join(dir, "filler")) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := cluster.New(t, 0)
			c.User(60002) // skips the test without root
			n, id := disguisedAddition(c, cluster.Format2)
			time.Sleep(vfs.Backdate)
			runOnce(n, cluster.Format3)
			n.Run(0, "cp", "-a", n.Data, "before")
			c.Must(unix.Mount("tmpfs", n.Data, "tmpfs", 0, "size=16m,mode=755"))
			t.Cleanup(func() { _ = unix.Unmount(n.Data, unix.MNT_DETACH) })
			n.Run(0, "cp", "-a", "before/.", n.Data)
			runOnce(n, cluster.Format3)
			c.Must(fault.spoil(n.Data))
			if said := serveOnce(c, c.Me(), n, fault.code); !strings.Contains(said, "nothing is lost") {
				t.Errorf("the refusal is %s", said)
			}
			c.Must(fault.mend(n.Data))
			runOnce(n, cluster.Format3)
			n.Upgrade()
			wantKept(c, n, "2.0 MiB added")
			kettle(n, 0, "pull", id, "--to", "got")
			n.Run(0, "cmp", "folder/w.bin", "got/w.bin")
		})
	}
}

// serveOnce starts a user's kettle on a stopped node's folder, expects it to exit, and returns what it said.
func serveOnce(c *cluster.Cluster, u cluster.User, n *cluster.Node, code int) string {
	return u.Run(code, "timeout", "60", u.Command("kettle").Path, "serve", "--data", n.Data, "--hub", c.Hub.URL(cluster.Site),
		"--site", cluster.Site, "--listen", n.Listen, "--join", n.Listen, "--key-file", filepath.Join(n.Home, "key")).Stderr
}

func TestAnUpgradeWithoutTheStoresDiskLosesNoAddition(t *testing.T) {
	eachFormat(t, func(t *testing.T, commit string) {
		c := cluster.New(t, 0)
		n := c.Me().Running(commit).Serve()
		n.Run(0, "sh", "-c", "mkdir own; head -c 2M /dev/urandom >own/w.bin")
		kettle(n, 0, "add", "own")
		n.Stop()
		store := filepath.Join(n.Data, "store")
		c.Must(os.Rename(store, store+".disk"))
		const badDisk = 7
		serveOnce(c, c.Me(), n, badDisk)
		c.Must(os.Rename(store+".disk", store))
		n.Upgrade()
		wantKept(c, n, "2.0 MiB added")
	})
}

func TestAnAdditionOutlastsAnUpgradeWithoutTheMarkOfItsFormat(t *testing.T) {
	everyFormat(t, func(t *testing.T, commit string) {
		n, id := disguisedAddition(cluster.New(t, 0), commit)
		n.Run(0, "rm", filepath.Join(n.Data, "store", "format"))
		n.Upgrade()
		kettle(n, 0, "gc", "--unused-for", "1ns")
		kettle(n, 0, "pull", id, "--to", "got", "--timeout", "30s")
	})
}

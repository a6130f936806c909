package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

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

		kettle(n, 0, "rm", folder, linked, "private-additions")
		kettle(n, 0, "unpin", "org/part")
		n.Restart()
		if status := kettle(n, 0, "status").Stdout; strings.Contains(status, "Kept") {
			t.Errorf("the status is still %s", status)
		}
	})
}

func TestAnEarlierCopyOfAnotherMachinesAdditionStaysCache(t *testing.T) {
	eachFormat(t, func(t *testing.T, commit string) {
		c := cluster.New(t, 0)
		adder, puller := c.Me().Running(commit).Serve(), c.Me().Running(commit).Serve()
		c.Settle()
		adder.Run(0, "sh", "-c", "mkdir folder; echo {} >folder/config.json; head -c 2M /dev/urandom >folder/w.bin")
		id := kettle(adder, 0, "add", "folder").Stdout
		kettle(puller, 0, "pull", id, "--to", "got")
		kettle(puller, 0, "ls") // That waits for its listing.
		for n, kept := range map[*cluster.Node]bool{adder: true, puller: false} {
			n.Stop()
			// It is as if storing the files, or asking for them, had taken a while.
			n.Run(0, "sh", "-c", `touch -d "1 minute" "$0"/store/content/*.sealed`, n.Data)
			n.Upgrade()
			if list := kettle(n, 0, "ls", id).Stdout; strings.Contains(list, "added by") != kept {
				t.Errorf("kept should be %v, and the list is %s", kept, list)
			}
		}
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
	eachFormat(t, func(t *testing.T, commit string) {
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

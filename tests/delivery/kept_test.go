package delivery

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func says(t *testing.T, output string, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if !strings.Contains(output, text) {
			t.Errorf("the output lacks %q:\n%s", text, output)
		}
	}
}

func weightsOf(name string, size int64) hub.Repo {
	return hub.Repo{Name: name, Files: []hub.File{{Path: shard, Size: size}}}
}

func TestNothingEvictsAnAdditionFromTheMachineThatAddedIt(t *testing.T) {
	c := cluster.New(t, 0, weightsOf("org/a", 4<<20), weightsOf("org/b", 4<<20), weightsOf("org/large", 7<<20))
	me, flags := c.Me(), []string{"--quota", "10MiB"}
	adder, other := me.With("KETTLE_DATA="+c.Me().Serve(flags...).Data), me.With("KETTLE_DATA="+c.Me().Serve(flags...).Data)
	c.Settle()
	me.Run(0, "sh", "-c", "for name in own secret foreign; do head -c 2M /dev/urandom >$name; done; head -c 7M /dev/urandom >huge")
	own, secret := adder.Run(0, "kettle", "add", "own").Stdout, adder.Run(0, "kettle", "add", "--private", "secret").Stdout
	for _, name := range []string{"org/a", "org/b", other.Run(0, "kettle", "add", "foreign").Stdout, "org/a"} {
		adder.Run(0, "kettle", "pull", name, "--to", t.TempDir())
	}
	says(t, adder.Run(6, "kettle", "pull", "org/large", "--to", "large").Stderr, "--quota", "4.0 MiB added by")
	says(t, adder.Run(6, "kettle", "add", "huge").Stderr, "4.0 MiB added by")
	adder.Run(0, "kettle", "gc", "--unused-for", "1ns")
	says(t, adder.Run(0, "kettle", "ls").Stdout, own[:12], secret[:12], "added by")
	says(t, adder.Run(0, "kettle", "status").Stdout, "4.0 MiB added")
	adder.Run(0, "kettle", "verify")

	other.Run(0, "kettle", "pull", own, "--to", "copy")
	me.Run(0, "cmp", "own", "copy/own")
	other.Run(0, "kettle", "pull", "org/large", "--to", "large") // Its copy was only cache.
	adder.Run(0, "kettle", "rm", own, secret)
	adder.Run(0, "kettle", "pull", "org/large", "--to", "again")
}

func TestAnAdditionOutlivesWritesToItsOriginalAndItsDeliveries(t *testing.T) {
	m := newMachine(t, 0, weightsOf("org/model", 2<<20))
	root := m.user(0)
	root.Run(0, "kettle", "pull", "org/model", "--to", "linked")
	root.Run(0, "sh", "-c", "mkdir own right; head -c 2M /dev/urandom >own/w.bin; chmod a-w own/w.bin; cp own/* linked/* right")
	for _, original := range []string{"own/w.bin", "linked/" + shard} {
		id, name := root.Run(0, "kettle", "add", original).Stdout, filepath.Base(original)
		root.Run(0, "kettle", "pull", id, "--to", "first")
		root.Run(0, "sh", "-c", `echo spoilt | tee "$0" "first/$1"`, original, name)
		m.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
		root.Run(0, "kettle", "verify", id)
		root.Run(0, "kettle", "pull", id, "--to", "second")
		root.Run(0, "cmp", "right/"+name, "second/"+name)
	}
}

func TestUsersFillHalfOfADiskAndFreeItWhenItIsFull(t *testing.T) {
	m, disk := newTightMachine(t)
	alice, bob := m.user(aliceUID), m.user(bobUID)
	for _, user := range []cluster.User{alice, bob} {
		user.Run(0, "sh", "-c", "head -c 7M /dev/urandom >weights")
	}
	hers := alice.Run(0, "kettle", "add", "weights").Stdout
	says(t, bob.Run(6, "kettle", "add", "weights").Stderr, "half of the store")
	bob.Run(4, "kettle", "rm", hers)
	filler := filepath.Join(disk, "filler")
	if os.WriteFile(filler, make([]byte, 24<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	alice.Run(0, "kettle", "rm", hers)
	m.Must(os.Remove(filler))
	bob.Run(0, "kettle", "add", "weights")
}

func TestAPinEvictsForItsOwnRecord(t *testing.T) {
	m, disk := newTightMachine(t, weightsOf("org/old", 2<<20), weightsOf("org/new", 2<<20))
	root := m.user(0)
	for _, name := range []string{"org/new", "org/old"} {
		root.Run(0, "kettle", "pull", name, "--to", name)
	}
	root.Run(0, "kettle", "ls") // That waits for their listings.
	if os.WriteFile(filepath.Join(disk, "filler"), make([]byte, 24<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	root.Run(0, "kettle", "pin", "org/new")
}

func TestAHoldOrAPrefetchOfManyFilesThatCannotFitEvictsNothing(t *testing.T) {
	many := hub.Repo{Name: "org/many"}
	for i := range 500 {
		many.Files = append(many.Files, hub.File{Path: fmt.Sprint(i), Size: 10 << 10})
	}
	c := cluster.New(t, 0, many, weightsOf("org/old", 2<<20))
	me := c.Me()
	me = me.With("KETTLE_DATA=" + me.Serve("--quota", "4500KiB").Data)
	me.Run(0, "kettle", "pull", "org/old", "--to", "old")
	me.Run(6, "kettle", "path", many.Name)
	if r := me.Start("kettle", "prefetch", many.Name, "--all")(); r.Code == 0 || !strings.Contains(r.Stdout+r.Stderr, "--quota") {
		t.Errorf("the prefetch ends with %+v", r)
	}
	me.Run(0, "kettle", "pin", "org/old") // That fails unless it is whole.
}

func TestAPinHasExactlyTheFilesThatItsVerifyAnswersFor(t *testing.T) {
	m := newMachine(t, daemonUID, twoFiles)
	root := m.user(0)
	root.Run(0, "kettle", "pull", twoFiles.Name, "--include", "config.json", "--to", "part")
	root.Run(0, "kettle", "pin", twoFiles.Name)
	root.Run(0, "kettle", "pull", twoFiles.Name, "--copy", "--to", "whole")
	says(t, root.Run(0, "kettle", "ls").Stdout, "pinned but for 1 later file")

	root.Run(0, "kettle", "pin", twoFiles.Name)
	m.node.Stop()
	root.Run(0, "sh", "-c", `rm -r "$0"/catalog "$0"/store/content/*-$1.sealed`, m.node.Data, fmt.Sprint(weightsSize))
	m.node.Boot()
	root.Run(8, "kettle", "verify")
}

func TestAnAdditionThatIsReflinkedNeedsNoRoomAndOutlivesItsOriginal(t *testing.T) {
	c := cluster.New(t, 0)
	root := c.Me()
	mountOwn(c, root, "xfs")
	root = root.With("KETTLE_DATA=" + root.Serve().Data)
	root.Run(0, "sh", "-c", "head -c 160M /dev/urandom >weights") // That is over half of the disk.
	id := root.Run(0, "kettle", "add", "weights").Stdout
	root.Run(0, "sh", "-c", "echo spoilt | dd of=weights conv=notrunc")
	root.Run(0, "kettle", "verify", id)
}

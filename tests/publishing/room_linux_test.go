package publishing

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// shards writes so many files of 2 MiB, the same ones each time.
func (f *fleet) shards(count int) string {
	files := map[string][]byte{}
	for i := range count {
		files[fmt.Sprint(i)] = checkpoint(fmt.Sprint("shard ", i))["shards/model.safetensors"]
	}
	return f.write(files)
}

func TestAPublishThatCannotFitOnTheDiskEvictsNothing(t *testing.T) {
	f := start(t, 2, 0)
	f.User(1001) // skips the test without root
	root := f.Me()
	f.Must(unix.Mount("tmpfs", root.Home, "tmpfs", 0, "size=16m"))
	t.Cleanup(func() { _ = unix.Unmount(root.Home, unix.MNT_DETACH) })
	small := root.Serve("--log-level", "warn")
	f.Settle()
	added := f.kettle(0, small, "add", f.write(checkpoint("sole"))).Stdout
	f.kettle(noSpace, small, "publish", f.shards(10), "team/large@1")
	f.kettle(0, small, "ls", added)
	f.expect(f.here[0], added, "sole")

	f.kettle(0, small, "publish", f.shards(5), "team/large@1")
	f.kettle(0, small, "publish", f.shards(6), "team/large@2") // Only one of its files is new.
}

// full returns a site of three, in which a pin leaves the second machine no room for four shards.
func full(t *testing.T) *fleet {
	f := start(t, 3, 0, append([]string{"--quota", "9MiB"}, patient...)...) // One that is off must not be given up.
	f.kettle(0, f.here[1], "pull", "org/model", "--to", f.Me().Home)
	f.kettle(0, f.here[1], "pin", "org/model")
	return f
}

// publishUntil starts a publish of four shards, and returns once it has given a reason for waiting.
func (f *fleet) publishUntil(reason string) (finish func() cluster.Result) {
	n := f.here[0]
	finish = n.Start("sh", "-c", `exec "$0" "$@" 2>said`, n.Command("kettle").Path, "publish", "--data", n.Data, f.shards(4), "team/large@1")
	f.Await("the publish says "+reason, func() bool {
		said, _ := os.ReadFile(filepath.Join(n.Home, "said"))
		return strings.Contains(string(said), reason)
	})
	return finish
}

func TestAPublishFailsIfPinsFillTheOtherMachines(t *testing.T) {
	f := full(t)
	f.kettle(0, f.here[2], "pull", "org/model", "--to", f.Me().Home)
	f.kettle(0, f.here[2], "pin", "org/model")
	f.kettle(noSpace, f.here[0], "publish", f.shards(4), "team/large@1")
}

func TestAPublishFailsWhileOneMachineIsFullAndAnotherIsDrained(t *testing.T) {
	f := full(t)
	f.kettle(0, f.here[2], "drain")
	said := f.kettle(noSpace, f.here[0], "publish", f.shards(4), "team/large@1").Stderr
	if !strings.Contains(said, f.here[1].Listen) || !strings.Contains(said, f.here[2].Listen+" is drained") {
		t.Errorf("the publish says %q", said)
	}
	f.kettle(0, f.here[2], "drain", "--undo")
	f.kettle(0, f.here[0], "publish", f.shards(4), "team/large@1")
}

func TestAPublishWaitsWhileOneMachineIsFullAndAnotherIsOff(t *testing.T) {
	f := full(t)
	f.here[2].Kill()
	finish := f.publishUntil("may have room")
	f.here[2].Boot()
	if r := finish(); r.Code != 0 {
		t.Errorf("the publish exits %d", r.Code)
	}
}

func TestAFolderMayHaveMoreFilesThanAProcessMayOpen(t *testing.T) {
	const limit, count = 256, 300
	f := start(t, 2, 0)
	files := map[string][]byte{}
	for i := range count {
		files[fmt.Sprint(i)] = fmt.Append(nil, i)
	}
	dir := f.write(files)
	limited := func(n *cluster.Node, args ...string) string {
		script := fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, limit)
		return n.With("KETTLE_DATA="+n.Data).Run(0, "sh", append([]string{"-c", script, n.Command("kettle").Path}, args...)...).Stdout
	}
	published := limited(f.here[1], "publish", dir, "team/many@1")
	adder := f.Me().Serve()
	f.Must(unix.Prlimit(adder.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	if added := limited(adder, "add", dir); added != published || added != adder.Run(0, "kettle", "hash", dir).Stdout {
		t.Errorf("it was added as %s, and published as %s", added, published)
	}
}

// withFullCache returns a site of two, whose second machine has a disk that another program has filled beside 3 MiB of cache.
func withFullCache(t *testing.T, before func(*fleet)) *fleet {
	f := start(t, 1, 0)
	f.User(1001) // skips the test without root
	root := f.Me()
	f.Must(unix.Mount("tmpfs", root.Home, "tmpfs", 0, "size=16m"))
	t.Cleanup(func() { _ = unix.Unmount(root.Home, unix.MNT_DETACH) })
	f.here = append(f.here, root.Serve("--log-level", "error"))
	f.Settle()
	f.kettle(0, f.here[1], "pull", "org/model", "--to", f.Me().Home)
	before(f)
	if err := os.WriteFile(filepath.Join(root.Home, "filler"), make([]byte, 16<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatal(err)
	}
	return f
}

func TestAKeeperEvictsCacheForItsRecords(t *testing.T) {
	f := withFullCache(t, func(f *fleet) { f.publish(f.here[0], "one", "team/policy@v1") })
	f.publish(f.here[0], "one", "team/policy@best")
}

func TestAnOrderEvictsCacheForItsRecord(t *testing.T) {
	f := withFullCache(t, func(f *fleet) { f.publish(f.here[0], "one", "team/policy@v1") })
	f.kettle(0, f.here[0], "keep", "team/policy", "--all")
	f.Await("the record is saved", func() bool {
		records, _ := filepath.Glob(filepath.Join(f.here[1].Data, "orders", strings.Repeat("?", 16)))
		return len(records) > 0
	})
}

package publishing

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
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

func TestAPublishThatNoOtherMachineCanKeepEvictsNothing(t *testing.T) {
	f := start(t, 2, 0, "--quota", "7MiB")
	large := f.Me().Serve("--quota", "9MiB")
	f.Settle()
	// A release that is kept shows that the site has heard from its machines, and a file that all share needs no more room.
	f.kettle(0, large, "publish", f.shards(1), "team/large@0")
	added := f.kettle(0, large, "add", f.write(checkpoint("sole"))).Stdout
	f.kettle(noSpace, large, "publish", f.shards(4), "team/large@1")
	f.kettle(0, large, "ls", added)
	f.expect(large, added, "sole")
	f.kettle(0, large, "publish", f.shards(3), "team/large@1")
}

// crowded returns a site of two. The first machine has an addition, which a publish of four shards would evict.
func crowded(t *testing.T) (f *fleet, added string) {
	f = start(t, 2, 0, "--quota", "9MiB")
	return f, f.kettle(0, f.here[0], "add", f.write(checkpoint("sole"))).Stdout
}

func TestAPublishThatMustEvictWaitsForADrainedMachine(t *testing.T) {
	f, _ := crowded(t)
	f.kettle(0, f.here[1], "drain")
	f.Await("the publish names it", func() bool {
		r := f.here[0].Start("kettle", "publish", "--data", f.here[0].Data, f.shards(4), "team/large@1", "--timeout", "4s")()
		if r.Code != unavailable {
			t.Fatalf("it exits %d: %s", r.Code, r.Stderr)
		}
		return strings.Contains(r.Stderr, "is drained")
	})
}

func TestAPublishEvictsNothingIfPinsFillTheOtherMachines(t *testing.T) {
	f, added := crowded(t)
	f.kettle(0, f.here[1], "pull", "org/model", "--to", f.Me().Home)
	f.kettle(0, f.here[1], "pin", "org/model")
	f.kettle(noSpace, f.here[0], "publish", f.shards(4), "team/large@1")
	f.kettle(0, f.here[0], "pin", added) // That fails unless it is whole.
}

func TestAPublishWithNoOtherMachineEvictsNothing(t *testing.T) {
	f := start(t, 1, 0, "--quota", "9MiB")
	added := f.kettle(0, f.here[0], "add", f.write(checkpoint("sole"))).Stdout
	f.Await("the publish waits for a second machine", func() bool {
		return strings.Contains(f.kettle(unavailable, f.here[0], "publish", f.shards(4), "team/large@1", "--timeout", "3s").Stderr, "second copy")
	})
	var bug error
	if f.here[0].Start("kettle", "pin", "--data", f.here[0].Data, added)().Code != 0 {
		bug = errors.New("the only copy of an addition was evicted for a publish that failed")
	}
	knownissue.Expect(t, bug)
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

package publishing

import (
	"fmt"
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

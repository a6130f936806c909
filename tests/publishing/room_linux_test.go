package publishing

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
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
	f.kettle(0, f.here[0], "pin", added) // That fails unless it is whole.
}

// publishUntil starts a publish that must evict, and returns once it has given a reason for waiting.
func (f *fleet) publishUntil(reason, dir string) (finish func() cluster.Result) {
	n := f.here[0]
	finish = n.Start("sh", "-c", `exec "$0" "$@" 2>said`, n.Command("kettle").Path, "publish", "--data", n.Data, dir, "team/large@1")
	f.Await("the publish says "+reason, func() bool {
		said, _ := os.ReadFile(filepath.Join(n.Home, "said"))
		return strings.Contains(string(said), reason)
	})
	return finish
}

func TestAPublishEvictsOnlyOnceAnotherMachineCanKeepIt(t *testing.T) {
	f, added := crowded(t)
	f.kettle(0, f.here[1], "drain")
	finish := f.publishUntil("is drained", f.shards(4))
	f.kettle(0, f.here[0], "pin", added) // That fails unless it is whole.
	f.kettle(0, f.here[0], "unpin", added)
	f.kettle(0, f.here[0], "add", f.write(checkpoint("meanwhile"))) // The publish holds no quota.
	f.kettle(0, f.here[1], "drain", "--undo")
	if r := finish(); r.Code != 0 {
		t.Errorf("the publish exits %d", r.Code)
	}
}

func TestAFolderThatChangesWhileItsPublishWaitsEvictsNothing(t *testing.T) {
	f, added := crowded(t)
	f.kettle(0, f.here[1], "drain")
	dir := f.shards(4)
	finish := f.publishUntil("is drained", dir)
	f.Must(os.WriteFile(filepath.Join(dir, "late"), nil, 0o644))
	f.kettle(0, f.here[1], "drain", "--undo")
	if r := finish(); r.Code != 8 {
		t.Errorf("the publish exits %d", r.Code)
	}
	f.kettle(0, f.here[0], "pin", added)
}

func TestAPublishEvictsNothingWhileOneMachineIsFullAndAnotherIsOff(t *testing.T) {
	f := start(t, 3, 0, append([]string{"--quota", "9MiB"}, patient...)...) // The one that is off must not be given up.
	added := f.kettle(0, f.here[0], "add", f.write(checkpoint("sole"))).Stdout
	f.kettle(0, f.here[1], "pull", "org/model", "--to", f.Me().Home)
	f.kettle(0, f.here[1], "pin", "org/model")
	f.here[2].Kill()
	finish := f.publishUntil("may have room", f.shards(4))
	f.kettle(0, f.here[0], "pin", added)
	f.kettle(0, f.here[0], "unpin", added)
	f.here[2].Boot()
	if r := finish(); r.Code != 0 {
		t.Errorf("the publish exits %d", r.Code)
	}
}

func TestAPublishWhoseSecondMachineFillsUpEvictsNothing(t *testing.T) {
	f, added := crowded(t)
	dir := f.shards(4)
	var files []local.Addition
	for _, name := range []string{"0", "1", "2", "3"} {
		files = append(files, local.Addition{Path: name, Open: func() (*os.File, error) { return os.Open(filepath.Join(dir, name)) }})
	}
	fill := sync.OnceFunc(func() { // A publish that evicts nothing can take the room likewise.
		f.kettle(0, f.here[1], "pull", "org/model", "--to", f.Me().Home)
		f.kettle(0, f.here[1], "pin", "org/model")
	})
	target, err := source.ParsePublished("team/large@1")
	f.Must(err)
	stored := func() []string {
		paths, _ := filepath.Glob(filepath.Join(f.here[0].Data, "store", "content", "*.sealed"))
		return paths
	}
	before := stored()
	_, err = local.Client{Data: f.here[0].Data}.Publish(t.Context(), target, files, true, func(string) {}, func() error {
		if !slices.Equal(stored(), before) { // It also asks after a wait for the site.
			fill()
		}
		return nil
	})
	if !errcode.Is(err, errcode.NoSpace) {
		t.Fatalf("the publish ends with %v", err)
	}
	var bug error
	if f.here[0].Start("kettle", "pin", "--data", f.here[0].Data, added)().Code != 0 {
		bug = errors.New("the only copy of an addition was evicted for a publish that found no room for its second copy")
	}
	knownissue.Expect(t, bug)
}

// publishAround publishes four shards, and calls meanwhile once they are stored, before their second copy is made.
func (f *fleet) publishAround(n *cluster.Node, meanwhile func()) {
	dir := f.shards(4)
	var files []local.Addition
	for _, name := range []string{"0", "1", "2", "3"} {
		files = append(files, local.Addition{Path: name, Open: func() (*os.File, error) { return os.Open(filepath.Join(dir, name)) }})
	}
	target, err := source.ParsePublished("team/first@1")
	f.Must(err)
	stored := func() []string {
		paths, _ := filepath.Glob(filepath.Join(n.Data, "store", "content", "*.sealed"))
		return paths
	}
	before, called := stored(), false
	_, err = local.Client{Data: n.Data}.Publish(f.Context(), target, files, true, func(string) {}, func() error {
		if !called && !slices.Equal(stored(), before) { // It also asks after a wait for the site.
			called = true
			meanwhile()
		}
		return nil
	})
	if f.Must(err); !called {
		f.Fatal("the publish stored nothing")
	}
}

// otherShards is shards with other content.
func (f *fleet) otherShards(kind string, count int) string {
	files := map[string][]byte{}
	for i := range count {
		files[fmt.Sprint(i)] = checkpoint(fmt.Sprint(kind, i))["shards/model.safetensors"]
	}
	return f.write(files)
}

func TestTwoPublishesDoNotEvictForTheSameRoom(t *testing.T) {
	f := start(t, 2, 0, "--quota", "9MiB")
	first, second := f.here[1], f.here[0]
	f.Me().Serve("--quota", "15MiB") // It has the most room, so it is asked first.
	f.Settle()
	f.kettle(0, first, "add", f.write(checkpoint("evicted")))
	added := f.kettle(0, second, "add", f.write(checkpoint("sole"))).Stdout
	other := f.otherShards("other", 4)
	f.publishAround(first, func() {
		f.Await("the second publish is told to wait", func() bool {
			r := f.kettle(unavailable, second, "publish", other, "team/second@1", "--timeout", "4s")
			return strings.Contains(r.Stderr, "reserved for another publish")
		})
	})
	f.kettle(noSpace, second, "publish", other, "team/second@1")
	f.kettle(0, second, "pin", added) // That fails unless it is whole.
}

func TestASuspendedPublishHoldsUpNoOtherThatFitsBesideIt(t *testing.T) {
	f := start(t, 2, 0, "--quota", "13MiB")
	for i, n := range f.here {
		f.kettle(0, n, "add", f.otherShards(fmt.Sprint("cached", i), 6))
	}
	f.publishAround(f.here[1], func() {
		f.kettle(0, f.here[0], "publish", f.otherShards("other", 1), "team/second@1", "--timeout", "2m")
	})
}

func TestAPublishOnADrainedMachineEvictsNothing(t *testing.T) {
	f, added := crowded(t)
	f.kettle(0, f.here[0], "drain")
	f.kettle(2, f.here[0], "publish", f.shards(4), "team/large@1")
	f.kettle(0, f.here[0], "pin", added)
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

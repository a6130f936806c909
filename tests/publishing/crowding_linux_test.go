package publishing

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// serveOnSmallDisk adds a machine with a disk of 16 MiB, and keeps none of that free.
func (f *fleet) serveOnSmallDisk() *cluster.Node {
	f.User(1001) // skips the test without root
	root := f.Me()
	f.Must(unix.Mount("tmpfs", root.Home, "tmpfs", 0, "size=16m"))
	f.Cleanup(func() { _ = unix.Unmount(root.Home, unix.MNT_DETACH) })
	n := root.Serve(append([]string{"--log-level", "error", "--keep-free", "0"}, patient...)...)
	f.Settle()
	f.Await("the namespace is known", func() bool { return answersForNames(n) })
	return n
}

// evictedInVain is the verdict on an addition, after a publish on its only machine has failed.
func (f *fleet) evictedInVain(n *cluster.Node, added string) error {
	if n.Start("kettle", "pin", "--data", n.Data, added)().Code == 0 { // That fails unless it is whole.
		return nil
	}
	return errors.New("the only copy of an addition was evicted for a publish that then found no room")
}

func TestASecondCopyTakesNoRoomThatAPublishHasEvictedFor(t *testing.T) {
	f := start(t, 1, 0, patient...)
	small := f.serveOnSmallDisk()
	added := f.kettle(0, small, "add", f.otherShards("sole", 7)).Stdout
	stored := func() []string {
		paths, _ := filepath.Glob(filepath.Join(small.Data, "store", "content", "*.sealed"))
		return paths
	}
	before, dir, other := stored(), f.shards(4), f.otherShards("other", 5)
	second := -1 // the other publish's exit code
	var files []local.Addition
	for _, name := range []string{"0", "1", "2", "3"} {
		files = append(files, local.Addition{Path: name, Open: func() (*os.File, error) {
			if n := f.here[0]; name == "2" && second < 0 && !slices.Equal(stored(), before) { // It has evicted, and stored half.
				second = n.Start("kettle", "publish", "--data", n.Data, other, "team/second@1")().Code
			}
			return os.Open(filepath.Join(dir, name))
		}})
	}
	target, err := source.ParsePublished("team/first@1")
	f.Must(err)
	_, err = local.Client{Data: small.Data}.Publish(t.Context(), target, files, true, func(string) {}, func() error { return nil })
	if second != 0 || err != nil && !errcode.Is(err, errcode.NoSpace) {
		t.Fatalf("the first publish ends with %v, and the second exits %d", err, second)
	}
	if err != nil {
		err = f.evictedInVain(small, added)
	}
	knownissue.Expect(t, err)
}

func TestAPublishOfManyFilesThatItsKeeperCannotTakeEvictsNothing(t *testing.T) {
	f := start(t, 1, 0, append([]string{"--quota", "13MiB"}, patient...)...)
	f.serveOnSmallDisk()
	n := f.here[0]
	added := f.kettle(0, n, "add", f.write(checkpoint("sole"))).Stdout
	const count, size = 430, 28 << 10 // They fit on that disk with their ledgers, but not with the headroom for downloads.
	files := map[string][]byte{}
	for i := range count {
		files[fmt.Sprint(i)] = fmt.Appendf(nil, "%*d", size, i)
	}
	var bug error
	switch r := n.Start("kettle", "publish", "--data", n.Data, f.write(files), "team/many@1")(); r.Code {
	case 0:
	case noSpace:
		t.Log(r.Stderr)
		bug = f.evictedInVain(n, added)
	default:
		t.Fatalf("the publish exits %d: %s", r.Code, r.Stderr)
	}
	knownissue.Expect(t, bug)
}

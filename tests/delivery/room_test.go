package delivery

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestSmallFilesThatFitOnlyOnceOnTheStoresDiskEvictNothing(t *testing.T) {
	old := hub.Repo{Name: "org/old", Files: []hub.File{{Path: shard, Size: 8 << 20}}}
	small := hub.Repo{Name: "org/small"}
	for i := range 20 {
		small.Files = append(small.Files, hub.File{Path: fmt.Sprint(i), Size: 512 << 10})
	}
	c := cluster.New(t, 0, old, small)
	c.User(aliceUID) // skips the test without root
	disk := c.Me().Home
	c.Must(unix.Mount("tmpfs", disk, "tmpfs", 0, "size=16m"))
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	me := c.Me().With("KETTLE_DATA="+filepath.Join(disk, "data"), "KETTLE_HUB="+c.Hub.URL(cluster.Site))
	me.Run(0, "kettle", "pull", old.Name, "--to", "got")

	me.Run(6, "kettle", "pull", small.Name, "--to", filepath.Join(disk, "got"))
	c.Must(os.RemoveAll(filepath.Join(disk, "got")))
	c.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	me.Run(0, "kettle", "pull", old.Name, "--to", "again", "--timeout", "1m")
}

func TestAKilledDaemonStartsOnADiskWithoutFreeInodes(t *testing.T) {
	c := cluster.New(t, 0, public)
	c.User(aliceUID) // skips the test without root
	root := c.Me()
	c.Must(unix.Mount("tmpfs", root.Home, "tmpfs", 0, "size=64m,nr_inodes=200"))
	t.Cleanup(func() { _ = unix.Unmount(root.Home, unix.MNT_DETACH) })
	m := machine{c, root.Serve()}
	m.user(0).Run(0, "kettle", "pull", public.Name, "--to", "got")
	m.node.Kill()
	for i := 0; os.WriteFile(filepath.Join(root.Home, fmt.Sprint(i)), nil, 0o600) == nil; i++ {
	}
	m.node.Boot()
	m.user(0).Run(0, "kettle", "rm", public.Name)
}

func TestADaemonStartsOnADiskThatHasTurnedReadOnly(t *testing.T) {
	m, disk := newTightMachine(t)
	m.node.Stop()
	m.Must(unix.Mount("", disk, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	socket, err := local.Listen(m.node.Data) // It is a daemon's first step.
	if err == nil {
		m.Must(socket.Close())
	} else if !errors.Is(err, unix.EROFS) {
		t.Fatal(err)
	}
	knownissue.Expect(t, err)
}

func TestAPullIsNotRefusedRoomThatIsThere(t *testing.T) {
	twice := hub.Repo{Name: "org/twice", Files: []hub.File{
		{Path: shard, Size: 4 << 20, Content: "the same"}, {Path: "copy/" + shard, Size: 4 << 20, Content: "the same"},
	}}
	m := newMachine(t, 0, twice)
	for _, size := range []string{"size=0", "size=6m"} {
		root := m.user(0)
		m.Must(unix.Mount("tmpfs", root.Home, "tmpfs", 0, size))
		t.Cleanup(func() { _ = unix.Unmount(root.Home, unix.MNT_DETACH) })
		m.Holds(root.Run(0, "kettle", "pull", twice.Name).Stdout, twice.Name)
	}
}

func TestAnAdditionIsHeldToTheQuota(t *testing.T) {
	c := cluster.New(t, 0, public)
	me := c.Me()
	n := me.Serve("--quota", "8MiB", "--namespace", "team", "--bootstrap-expect", "1")
	me = me.With("KETTLE_DATA=" + n.Data)
	write := func(name string, mebibytes int) string {
		path := filepath.Join(me.Home, name)
		c.Must(os.WriteFile(path, bytes.Repeat([]byte(name[:1]), mebibytes<<20), 0o644))
		return path
	}
	stored := func() (bytes int64) {
		paths, _ := filepath.Glob(filepath.Join(n.Data, "store", "content", "sha256-*.sealed"))
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				bytes += info.Size()
			}
		}
		return bytes >> 20
	}
	me.Run(0, "kettle", "pull", public.Name, "--to", "got")
	me.Run(0, "kettle", "pin", public.Name)
	me.Run(0, "kettle", "add", write("earlier", 3))
	me.Run(6, "kettle", "add", write("huge", 7))
	me.Run(6, "kettle", "publish", write("huge", 7), "team/huge@1", "--timeout", "10s")
	if got := stored(); got != 2+3 {
		t.Errorf("after the refusals, the store has %d MiB", got)
	}
	id := me.Run(0, "kettle", "add", write("later", 5)).Stdout
	if got := stored(); got != 2+5 {
		t.Errorf("the store has %d MiB", got)
	}
	me.Run(0, "kettle", "pin", id)
	me.Run(0, "kettle", "add", write("later", 5))
}

// newTightMachine has its daemon on a disk of 24 MiB, and returns a folder there that anybody may write to.
func newTightMachine(t *testing.T, repos ...hub.Repo) (m machine, folder string) {
	c := cluster.New(t, 0, repos...)
	c.User(aliceUID) // skips the test without root
	root := c.Me()
	c.Must(unix.Mount("tmpfs", root.Home, "tmpfs", 0, "size=24m,mode=777"))
	t.Cleanup(func() { _ = unix.Unmount(root.Home, unix.MNT_DETACH) })
	return machine{c, root.Serve()}, root.Home
}

func TestPullsThatStartTogetherIntoOneFolderNeedRoomForOneCopy(t *testing.T) {
	large := hub.Repo{Name: "org/large", Files: []hub.File{{Path: shard, Size: 14 << 20}}}
	m, disk := newTightMachine(t, large)
	alice, to := m.user(aliceUID), filepath.Join(disk, "got")
	for range 6 {
		var pulls []func() cluster.Result
		for range 8 {
			pulls = append(pulls, alice.Start("kettle", "pull", large.Name, "--to", to))
		}
		for _, wait := range pulls {
			if r := wait(); r.Code != 0 {
				t.Errorf("a pull exits %d: %s", r.Code, r.Stderr)
			}
		}
		m.Must(os.RemoveAll(to))
		m.user(0).Run(0, "kettle", "rm", large.Name)
	}
}

func TestRoomIsMadeForASecondDeliverysCopy(t *testing.T) {
	weights := []hub.File{{Path: shard, Size: 9 << 20}}
	m, disk := newTightMachine(t, hub.Repo{Name: "org/old", Files: weights}, hub.Repo{Name: "org/new", Files: weights})
	m.user(carolUID).Run(0, "kettle", "pull", "org/old")
	for _, uid := range []int{aliceUID, bobUID} {
		m.Holds(m.user(uid).Run(0, "kettle", "pull", "org/new", "--to", filepath.Join(disk, fmt.Sprint(uid))).Stdout, "org/new")
	}
}

func TestAPullThatHasNoSourceEvictsNothing(t *testing.T) {
	c := cluster.New(t, 0)
	n := c.Me().Serve("--quota", "4MiB")
	me := c.Me().With("KETTLE_DATA=" + n.Data)
	add := func(name string) (id string) {
		path := filepath.Join(me.Home, name)
		c.Must(os.WriteFile(path, bytes.Repeat([]byte(name), 3<<20), 0o644))
		return me.Run(0, "kettle", "add", path).Stdout
	}
	evicted := add("a")
	add("b")
	stored := filepath.Join(n.Data, "store", "content", fmt.Sprintf("sha256-%x-%d.sealed", sha256.Sum256(bytes.Repeat([]byte("b"), 3<<20)), 3<<20))
	_, err := os.Stat(stored)
	c.Must(err)
	finish := startUntilItSays(c, me, "last copy", "pull", evicted, "--to", "got")
	_, err = os.Stat(stored)
	c.Must(err)

	holder := c.Me().Serve()
	c.Settle()
	holder.Run(0, "kettle", "add", "--data", holder.Data, filepath.Join(me.Home, "a"))
	finish()
}

// startUntilItSays starts a command, and returns once that has said something. It must exit 0 in the end.
func startUntilItSays(c *cluster.Cluster, u cluster.User, text string, args ...string) (finish func()) {
	c.Helper()
	wait := u.Start("sh", append([]string{"-c", `exec "$0" "$@" 2>said`, u.Command("kettle").Path}, args...)...)
	said := func() string {
		all, _ := os.ReadFile(filepath.Join(u.Home, "said"))
		return string(all)
	}
	c.Await("the command says "+text, func() bool { return strings.Contains(said(), text) })
	return func() {
		c.Helper()
		if r := wait(); r.Code != 0 {
			c.Errorf("the command exits %d: %s", r.Code, said())
		}
	}
}

func TestNoLastCopyIsEvictedForCopiesOfFilesThatHaveNoSource(t *testing.T) {
	m, disk := newTightMachine(t)
	root := m.user(0)
	add := func(name string) (id string) {
		path := filepath.Join(root.Home, name)
		m.Must(os.WriteFile(path, bytes.Repeat([]byte(name), 9<<20), 0o644))
		return root.Run(0, "kettle", "add", path).Stdout
	}
	lost := add("a")
	stored, _ := filepath.Glob(filepath.Join(m.node.Data, "store", "content", "*.sealed"))
	m.node.Kill()
	for _, path := range stored {
		m.Must(os.Remove(path))
	}
	m.node.Boot()
	last := root.Run(0, "sh", "-c", `head -c 12M /dev/urandom >b && "$0" add b`, root.Command("kettle").Path).Stdout
	root.Start("kettle", "pull", lost, "--copy", "--to", filepath.Join(disk, "got"), "--timeout", "3s")()
	root.Run(0, "kettle", "pull", last, "--to", "got", "--timeout", "1m")
}

func TestRoomIsMadeForACopyThatReplacesAFile(t *testing.T) {
	weights := []hub.File{{Path: shard, Size: 9 << 20}}
	m, disk := newTightMachine(t, hub.Repo{Name: "org/old", Files: weights}, hub.Repo{Name: "org/new", Files: weights})
	m.user(carolUID).Run(0, "kettle", "pull", "org/old")
	m.user(aliceUID).Run(0, "kettle", "pull", "org/new", "--to", filepath.Join(disk, "hers"))
	bob, his := m.user(bobUID), filepath.Join(disk, "his")
	bob.Run(0, "sh", "-c", `mkdir "$0" && echo earlier >"$0/$1"`, his, shard)
	m.Holds(bob.Run(0, "kettle", "pull", "org/new", "--to", his).Stdout, "org/new")
}

func TestTwoAdditionsOfOneFileAtOnceNeedItsQuotaOnce(t *testing.T) {
	c := cluster.New(t, 0)
	me := c.Me()
	me = me.With("KETTLE_DATA=" + me.Serve("--quota", "50MiB").Data)
	me.Run(0, "sh", "-c", "head -c 30M /dev/urandom >weights")
	for _, wait := range []func() cluster.Result{me.Start("kettle", "add", "weights"), me.Start("kettle", "add", "weights")} {
		if r := wait(); r.Code != 0 {
			t.Errorf("an addition exits %d: %s", r.Code, r.Stderr)
		}
	}
}

func TestAFullNodeGetsThePartOfAnAdditionThatAPeerHas(t *testing.T) {
	c := cluster.New(t, 0)
	me := c.Me()
	adder, peer, full := c.Me().Serve(), c.Me().Serve(), c.Me().Serve("--quota", "4MiB")
	c.Settle()
	me.Run(0, "sh", "-c", "mkdir two; for name in two/a two/b other; do head -c 3M /dev/urandom >$name; done")
	id := me.Run(0, "kettle", "add", "--data", adder.Data, "two").Stdout
	me.Run(0, "kettle", "pull", "--data", peer.Data, id, "--include", "a", "--to", "first")
	me.Run(0, "kettle", "rm", "--data", adder.Data, id)
	me.Run(0, "kettle", "add", "--data", full.Data, "other")
	time.Sleep(6 * time.Second) // The site may reuse for five seconds the answer that found the adder whole.
	me.Run(0, "kettle", "pull", "--data", full.Data, id, "--include", "a", "--to", "second")
}

func TestAFullNodeGetsAnAdditionThatIsSpreadOverItsPeers(t *testing.T) {
	c := cluster.New(t, 0)
	me := c.Me()
	adder, full := c.Me().Serve(), c.Me().Serve("--quota", "7MiB")
	peers := map[string]*cluster.Node{"a": c.Me().Serve(), "b": c.Me().Serve()}
	c.Settle()
	me.Run(0, "sh", "-c", "mkdir two; for name in two/a two/b other; do head -c 3M /dev/urandom >$name; done")
	id := me.Run(0, "kettle", "add", "--data", adder.Data, "two").Stdout
	for name, peer := range peers {
		me.Run(0, "kettle", "pull", "--data", peer.Data, id, "--include", name, "--to", name)
	}
	me.Run(0, "kettle", "rm", "--data", adder.Data, id)
	me.Run(0, "kettle", "add", "--data", full.Data, "other")
	me.Run(0, "kettle", "pull", "--data", full.Data, id, "--to", "got")
}

// halfLostAddition fills a tight machine with a file that can be evicted, and file a of an addition whose other file is lost.
func halfLostAddition(t *testing.T) (c *cluster.Cluster, root cluster.User, id, to string) {
	m, disk := newTightMachine(t, hub.Repo{Name: "org/old", Files: []hub.File{{Path: shard, Size: 11 << 20}}})
	root = m.user(0)
	root.Run(0, "sh", "-c", "mkdir two; head -c 7M /dev/urandom >two/a; head -c 2M /dev/urandom >two/b")
	id = root.Run(0, "kettle", "add", "two").Stdout
	m.node.Kill()
	root.Run(0, "sh", "-c", `rm "$0"/store/content/*-2097152.sealed`, m.node.Data)
	m.node.Boot()
	root.Run(0, "kettle", "pull", "org/old")
	return m.Cluster, root, id, filepath.Join(disk, "got")
}

func TestRoomIsMadeForACopyOfTheStoredPartOfAnAddition(t *testing.T) {
	_, root, id, to := halfLostAddition(t)
	root.Run(0, "kettle", "pull", id, "--include", "a", "--copy", "--to", to)
}

func TestRoomIsMadeForACopyWhileTheRestOfItsAdditionIsAwaited(t *testing.T) {
	c, root, id, to := halfLostAddition(t)
	finish := startUntilItSays(c, root, "last copy", "pull", id, "--copy", "--to", to)
	root.Run(0, "kettle", "ls", "org/old")
	root.Run(0, "kettle", "add", "two/b")
	finish()
}

func TestNoLastCopyIsEvictedForAnAdditionWhoseHolderFailsAfterTheLookup(t *testing.T) {
	c := cluster.New(t, 0)
	me := c.Me()
	holder, full := c.Me().Serve(), c.Me().Serve("--quota", "4MiB")
	c.Settle()
	me.Run(0, "sh", "-c", "head -c 3M /dev/urandom >lost; head -c 3M /dev/urandom >last")
	lost := me.Run(0, "kettle", "add", "--data", holder.Data, "lost").Stdout
	last := me.Run(0, "kettle", "add", "--data", full.Data, "last").Stdout
	me.Run(0, "sh", "-c", `rm "$0"/store/content/*.sealed`, holder.Data) // It has yet to notice.
	finish := startUntilItSays(c, me, "last copy", "pull", "--data", full.Data, lost, "--to", "got")
	me.Run(0, "kettle", "pull", "--data", full.Data, last, "--to", "kept")
	me.Run(0, "kettle", "add", "--data", holder.Data, "lost")
	finish()
}

func TestNoLastCopyIsEvictedForAnAdditionWhoseHolderFailsWhileItSends(t *testing.T) {
	c := cluster.New(t, 0)
	me := c.Me()
	full, holder := c.Me().Serve("--quota", "40MiB"), c.Me().Serve("--upload-rate", "256KiB")
	c.Settle()
	me.Run(0, "sh", "-c", "head -c 30M /dev/urandom >lost; head -c 30M /dev/urandom >last")
	lost := me.Run(0, "kettle", "add", "--data", holder.Data, "lost").Stdout
	last := me.Run(0, "kettle", "add", "--data", full.Data, "last").Stdout
	me.Start("kettle", "pull", "--data", full.Data, lost, "--to", "got")
	c.Await("the download has begun", func() bool {
		parts, _ := filepath.Glob(filepath.Join(full.Data, "store", "content", "*.part"))
		return len(parts) > 0
	})
	holder.Kill()
	var bug error
	if me.Start("kettle", "ls", "--data", full.Data, last)().Code == 3 {
		bug = errors.New("the only copy of an addition was evicted for a file that never came")
	}
	knownissue.Expect(t, bug)
}

func TestAnAdditionEvictsForTheDiskButNotInVain(t *testing.T) {
	m, _ := newTightMachine(t, hub.Repo{Name: "org/old", Files: []hub.File{{Path: shard, Size: 16 << 20}}})
	root := m.user(0)
	root.Run(0, "kettle", "pull", "org/old")
	root.Run(0, "sh", "-c", "mkdir all; for name in a b c; do head -c 10M /dev/urandom >all/$name; done")
	root.Run(6, "kettle", "add", "all")
	root.Run(0, "kettle", "pin", "org/old") // That fails unless it is whole.
	root.Run(0, "kettle", "unpin", "org/old")
	root.Run(0, "kettle", "pull", root.Run(0, "kettle", "add", "all/a").Stdout, "--to", "got")
}

func TestADiskThatIsOutOfInodesEvicts(t *testing.T) {
	repos := make([]hub.Repo, 8)
	for i := range repos {
		repos[i].Name = fmt.Sprint("org/m", i)
		for j := range 20 {
			repos[i].Files = append(repos[i].Files, hub.File{Path: fmt.Sprint(j), Size: 50})
		}
	}
	c := cluster.New(t, 0, repos...)
	c.User(aliceUID) // skips the test without root
	root := c.Me()
	c.Must(unix.Mount("tmpfs", root.Home, "tmpfs", 0, "size=64m,nr_inodes=380"))
	t.Cleanup(func() { _ = unix.Unmount(root.Home, unix.MNT_DETACH) })
	m := machine{c, root.Serve()}
	var bug error
	for _, repo := range repos {
		r := m.user(0).Start("kettle", "pull", repo.Name)()
		if r.Code == 6 {
			bug = errors.New(r.Stderr)
			break
		} else if r.Code != 0 {
			t.Fatalf("the pull exits %d: %s", r.Code, r.Stderr)
		}
		m.Holds(r.Stdout, repo.Name)
	}
	knownissue.Expect(t, bug)
}

func TestAPullOfManyLostFilesEvictsNothing(t *testing.T) {
	c := cluster.New(t, 0)
	me := c.Me()
	me = me.With("KETTLE_DATA=" + me.Serve("--quota", "6MiB").Data)
	me.Run(0, "sh", "-c", "mkdir lost; for i in $(seq 20); do head -c 200K /dev/urandom >lost/$i; done; head -c 6M /dev/urandom >last")
	lost := me.Run(0, "kettle", "add", "lost").Stdout
	last := me.Run(0, "kettle", "add", "last").Stdout
	finish := startUntilItSays(c, me, "last copy", "pull", lost, "--to", "got")
	for range 3 {
		me.Run(5, "kettle", "pull", lost, "--to", "also", "--timeout", "1s")
	}
	me.Run(0, "kettle", "pin", last) // That fails unless it is whole.
	me.Run(0, "kettle", "unpin", last)
	holder := c.Me().Serve()
	c.Settle()
	me.Run(0, "kettle", "add", "--data", holder.Data, "lost")
	finish()
}

func TestFullNodesThatPullEachOthersAdditionDoNotLoseBoth(t *testing.T) {
	c := cluster.New(t, 0)
	me := c.Me()
	nodes := []*cluster.Node{c.Me().Serve("--quota", "4MiB"), c.Me().Serve("--quota", "4MiB")}
	c.Settle()
	for range 3 {
		var ids [2]string
		for i, n := range nodes {
			me.Run(0, "sh", "-c", "head -c 3M /dev/urandom >weights; touch -d yesterday weights")
			ids[i] = me.Run(0, "kettle", "add", "--data", n.Data, "weights").Stdout
		}
		ctx, cancel := context.WithTimeout(c.Context(), cluster.Patience)
		ended := make(chan error, len(nodes))
		for i, n := range nodes {
			pull := me.Command("kettle", "pull", "--data", n.Data, ids[1-i], "--to", c.Me().Home)
			c.Must(pull.Start())
			context.AfterFunc(ctx, func() { _ = pull.Process.Kill() })
			go func() { ended <- pull.Wait() }()
		}
		err := <-ended
		cancel()
		if <-ended; err != nil {
			t.Fatalf("neither pull has succeeded: %v", err)
		}
	}
}

func TestAnAdditionThatIsStoredOrWillBeRefusedEvictsNothing(t *testing.T) {
	c := cluster.New(t, 0)
	c.User(aliceUID) // skips the test without root
	disk, me := c.Me(), c.Me()
	c.Must(unix.Mount("tmpfs", disk.Home, "tmpfs", 0, "size=24m"))
	t.Cleanup(func() { _ = unix.Unmount(disk.Home, unix.MNT_DETACH) })
	flags := []string{"--namespace", "team", "--bootstrap-expect", "2", "--log-level", "warn"}
	me = me.With("KETTLE_DATA=" + disk.Serve(flags...).Data)
	c.Me().Serve(flags...)
	c.Settle()
	me.Run(0, "sh", "-c", "echo 1 >small; for name in sole again other; do head -c 9M /dev/urandom >$name; done")
	me.Run(0, "kettle", "publish", "small", "team/model@1")
	sole := me.Run(0, "kettle", "add", "sole").Stdout
	me.Run(0, "kettle", "add", "again")
	me.Run(0, "kettle", "add", "again")
	me.Run(2, "kettle", "publish", "other", "team/model@1")
	me.Run(0, "kettle", "pin", sole) // That fails unless it is whole.
	me.Run(0, "kettle", "add", "sole")
	me.Run(0, "kettle", "publish", "sole", "team/model@2")
}

func TestAnAdditionThatIsRefusedAsPrivateEvictsNothing(t *testing.T) {
	m, _ := newTightMachine(t)
	root := m.user(0)
	root.Run(0, "sh", "-c", "mkdir both; head -c 14M /dev/urandom >sole; head -c 14M /dev/urandom >both/a; head -c 2M /dev/urandom >both/secret")
	sole := root.Run(0, "kettle", "add", "sole").Stdout
	root.Run(0, "kettle", "add", "--private", "both/secret")
	root.Run(4, "kettle", "add", "both")
	root.Run(0, "kettle", "pin", sole) // That fails unless it is whole.
	root.Run(0, "kettle", "unpin", sole)
	root.Run(0, "sh", "-c", "head -c 2M /dev/urandom >both/secret") // The size alone refuses nothing.
	root.Run(0, "kettle", "add", "both")
}

func TestAnAdditionThatIsRefusedAsPrivateEvictsNothingForTheQuota(t *testing.T) {
	c := cluster.New(t, 0)
	me := c.Me()
	me = me.With("KETTLE_DATA=" + me.Serve("--quota", "8MiB").Data)
	me.Run(0, "sh", "-c", "mkdir both; head -c 4M /dev/urandom >sole; head -c 4M /dev/urandom >both/a; head -c 2M /dev/urandom >both/secret")
	sole := me.Run(0, "kettle", "add", "sole").Stdout
	me.Run(0, "kettle", "add", "--private", "both/secret")
	me.Run(4, "kettle", "add", "both")
	me.Run(0, "kettle", "pin", sole)
	me.Run(0, "kettle", "unpin", sole)
	me.Run(0, "kettle", "add", "--private", "both")
}

func TestAFileThatFitsWithoutItsLedgerMakesRoom(t *testing.T) {
	const size, block = 1 << 20, 4 << 10
	weights := []hub.File{{Path: shard, Size: size}}
	m, disk := newTightMachine(t, hub.Repo{Name: "org/old", Files: weights}, hub.Repo{Name: "org/new", Files: weights})
	root, filler := m.user(0), filepath.Join(disk, "filler")
	for spare := range 6 { // The listing takes some of it.
		root.Run(0, "kettle", "pull", "org/old", "--to", fmt.Sprint("old", spare))
		var fs unix.Statfs_t
		m.Must(unix.Statfs(disk, &fs))
		m.Must(os.WriteFile(filler, make([]byte, int(fs.Bavail)*int(fs.Bsize)-size-spare*block), 0o600))
		root.Run(0, "kettle", "pull", "org/new", "--to", fmt.Sprint("new", spare))
		m.Must(os.Remove(filler))
		root.Run(0, "kettle", "rm", "org/new")
	}
}

func TestAnAdditionOfSmallFilesMakesRoomOnAFullDisk(t *testing.T) {
	m, _ := newTightMachine(t, hub.Repo{Name: "org/old", Files: []hub.File{{Path: shard, Size: 22 << 20}}})
	root := m.user(0)
	root.Run(0, "kettle", "pull", "org/old")
	// Each takes one block for its data, and two for its ledgers. So the disk runs out at a ledger in most tries.
	for try := range 12 {
		root.Run(0, "sh", "-c", `rm -rf small; mkdir small; head -c 4K /dev/zero >>"$0/filler"; for i in $(seq 200); do echo $1 $i >small/$i; done`,
			m.node.Data, fmt.Sprint(try))
		root.Run(0, "kettle", "add", "small")
		root.Run(0, "kettle", "gc", "--unused-for", "1ns")
		root.Run(0, "kettle", "pull", "org/old", "--to", fmt.Sprint(try))
	}
}

package delivery

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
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
	m, disk := newTightMachine(t, public)
	peer := m.Me().Serve()
	m.Settle()
	root := m.user(0)
	root.Run(0, "sh", "-c", "head -c 2M /dev/urandom >own")
	id := root.Run(0, "kettle", "add", "own").Stdout
	root.Run(0, "kettle", "pull", public.Name, "--to", "first")
	m.node.Stop()
	m.Must(unix.Mount("", disk, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	if os.Mkdir(filepath.Join(disk, "probe"), 0o700) == nil {
		t.Fatal("the disk is not read-only")
	}
	m.node.Log = filepath.Join(root.Home, "log")
	m.node.Boot()
	m.Holds(m.user(aliceUID).Run(0, "kettle", "pull", public.Name).Stdout, public.Name)
	root.Run(0, "kettle", "pull", "--data", peer.Data, id, "--to", "rescued")
	root.Run(0, "cmp", "own", "rescued/own")
	root.Run(7, "kettle", "rm", id)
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

func TestAnAdditionEvictsForTheDiskOnlyIfThatMakesItFit(t *testing.T) {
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
	for _, repo := range repos {
		m.Holds(m.user(0).Run(0, "kettle", "pull", repo.Name).Stdout, repo.Name)
	}
	adder := m.user(0)
	adder.Run(0, "sh", "-c", "mkdir small; for i in $(seq 20); do echo $i >small/$i; done")
	adder.Run(0, "kettle", "add", "small")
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
		root.Run(0, "kettle", "rm", root.Run(0, "kettle", "add", "small").Stdout)
		root.Run(0, "kettle", "gc", "--unused-for", "1ns")
		root.Run(0, "kettle", "pull", "org/old", "--to", fmt.Sprint(try))
	}
}

func TestAFullNodeGetsAnAdditionThatIsSpreadOverItsPeers(t *testing.T) {
	c := cluster.New(t, 0, weightsOf("org/old", 3<<20))
	me := c.Me()
	adder, full := c.Me().Serve(), c.Me().Serve("--quota", "7MiB")
	peers := map[string]*cluster.Node{"a": c.Me().Serve(), "b": c.Me().Serve()}
	c.Settle()
	me.Run(0, "sh", "-c", "mkdir two; for name in two/a two/b; do head -c 3M /dev/urandom >$name; done")
	id := me.Run(0, "kettle", "add", "--data", adder.Data, "two").Stdout
	for name, peer := range peers {
		me.Run(0, "kettle", "pull", "--data", peer.Data, id, "--include", name, "--to", name)
	}
	me.Run(0, "kettle", "rm", "--data", adder.Data, id)
	me.Run(0, "kettle", "pull", "--data", full.Data, "org/old", "--to", "old")
	me.Run(0, "kettle", "pull", "--data", full.Data, id, "--to", "got")
	me.Run(0, "diff", "-r", "-x", ".cache", "two", "got")
}

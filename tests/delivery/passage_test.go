package delivery

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func sharded(shards int, size int64) hub.Repo {
	repo := hub.Repo{Name: "org/sharded"}
	for i := range shards {
		repo.Files = append(repo.Files, hub.File{Path: fmt.Sprintf("%02d.bin", i), Size: size})
	}
	return repo
}

func TestAReleasePassesThroughASmallerStoreToAnotherDisk(t *testing.T) {
	for name, repo := range map[string]hub.Repo{
		"many shards fit": sharded(30, 2<<20),
		"one shard fits":  sharded(4, 14<<20),
	} {
		t.Run(name, func(t *testing.T) {
			m, _ := newTightMachine(t, repo)
			root := m.user(0)
			root.Run(0, "kettle", "pull", repo.Name, "--to", "got")
			m.Holds(filepath.Join(root.Home, "got"), repo.Name)
			if sent, size := m.Hub.Sent(cluster.Site), int64(len(repo.Files))*repo.Files[0].Size; sent > size*13/10 {
				t.Errorf("the hub sent %d bytes for %d", sent, size)
			}
		})
	}
}

func TestAReleaseWithAShardThatCannotPassEvictsNothing(t *testing.T) {
	repo := sharded(30, 2<<20)
	repo.Files[29].Size = 30 << 20
	m, _ := newTightMachine(t, public, repo)
	root := m.user(0)
	root.Run(0, "kettle", "pull", public.Name, "--to", "old")
	root.Run(6, "kettle", "pull", repo.Name, "--to", "got")
	m.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	root.Run(0, "kettle", "pull", public.Name, "--to", "again", "--timeout", "1m")
}

func TestAReleaseThatMustBeWholeOnTheStoresDiskAndCannotEvictsNothing(t *testing.T) {
	repo := sharded(30, 2<<20)
	m, disk := newTightMachine(t, public, repo)
	root := m.user(0)
	root.Run(0, "kettle", "pull", public.Name, "--to", "old")
	root.Run(6, "kettle", "path", repo.Name)
	root.Run(6, "kettle", "run", repo.Name, "--", "true")
	root.Run(6, "kettle", "pull", repo.Name, "--to", filepath.Join(disk, "got"))
	m.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	root.Run(0, "kettle", "pull", public.Name, "--to", "again", "--timeout", "1m")
}

func TestSmallStoresThatPullTogetherKeepTheOriginBound(t *testing.T) {
	const shards, size = 24, 2 << 20
	repo := sharded(shards, size)
	c := cluster.New(t, 16<<20, repo)
	var nodes []*cluster.Node
	for range 6 {
		nodes = append(nodes, c.Me().Serve("--quota", "24MiB"))
	}
	c.Settle()
	begin := c.Inject(hub.Fault{Kind: hub.Stall})
	var pulls []func() cluster.Result
	for _, n := range nodes {
		pulls = append(pulls, c.Me().Start("kettle", "pull", "--data", n.Data, repo.Name, "--to", elsewhere(c)))
		awaitBegun(c, n)
	}
	begin()
	for _, wait := range pulls {
		r := wait()
		if r.Code != 0 {
			t.Fatalf("%+v", r)
		}
		c.Holds(r.Stdout, repo.Name)
	}
	if sent := c.Hub.Sent(cluster.Site); sent > shards*size*13/10 {
		t.Errorf("the hub sent %d bytes for %d", sent, shards*size)
	}
}

func awaitBegun(c *cluster.Cluster, n *cluster.Node) {
	c.Await("the pull is under way", func() bool {
		begun, _ := filepath.Glob(filepath.Join(n.Data, "store", "content", "sha256-*"))
		return len(begun) > 0
	})
}

func TestPullsTakeTurnsInAStoreWithRoomForOneShard(t *testing.T) {
	repos := []hub.Repo{sharded(3, 4<<20), sharded(3, 4<<20+1), sharded(1, 4<<20+2)}
	for i := range repos {
		repos[i].Name += fmt.Sprint(i)
	}
	c := cluster.New(t, 32<<20, repos...)
	n := c.Me().Serve("--quota", "6MiB", "--bootstrap-expect", "1")
	var pulls []func() cluster.Result
	for _, repo := range repos {
		pulls = append(pulls, c.Me().Start("kettle", "pull", "--data", n.Data, repo.Name, "--to", elsewhere(c)))
	}
	for i, wait := range pulls {
		r := wait()
		if r.Code != 0 {
			t.Fatalf("%+v", r)
		}
		c.Holds(r.Stdout, repos[i].Name)
	}
	if sent := c.Hub.Sent(cluster.Site); sent > 7*(4<<20)*13/10 {
		t.Errorf("the hub sent %d bytes", sent)
	}
}

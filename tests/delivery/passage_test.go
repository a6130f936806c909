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

func TestSmallStoresThatPullTogetherKeepTheOriginBound(t *testing.T) {
	const shards, size = 24, 2 << 20
	repo := sharded(shards, size)
	c := cluster.New(t, 0, repo)
	var users []cluster.User
	for range 6 {
		users = append(users, c.Me().With("KETTLE_DATA="+c.Me().Serve("--quota", "24MiB").Data))
	}
	c.Settle()
	var pulls []func() cluster.Result
	for _, u := range users {
		pulls = append(pulls, u.Start("kettle", "pull", repo.Name, "--to", elsewhere(c)))
	}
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

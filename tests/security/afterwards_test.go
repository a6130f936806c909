package security

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/kept"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAnAdderKeepsItsOwnFilesWhenTheirPrivateBaseGoes(t *testing.T) {
	c := cluster.New(t, 0, private)
	n := c.Serve(1)[0]
	c.Found()
	alice := c.User(aliceUID).With("HF_TOKEN="+token, "KETTLE_DATA="+n.Data)
	alice.Run(0, "kettle", "pull", private.Name, "--to", "got")
	alice.Run(0, "sh", "-c", "head -c 2M /dev/urandom >got/adapter.bin")
	id := alice.Run(0, "kettle", "add", "got").Stdout
	c.Hub.SetAccess(private.Name, hub.Private)
	n.Restart() // The site forgets the hub's last answer.
	for _, u := range []cluster.User{alice, c.Me()} {
		u.Run(notFound, "kettle", "pull", "--data", n.Data, id, "--include", shard, "--to", "back")
		u.Run(0, "kettle", "pull", "--data", n.Data, id, "--include", "adapter.bin", "--to", "back")
		u.Run(0, "cmp", "back/adapter.bin", filepath.Join(alice.Home, "got", "adapter.bin"))
	}
	c.User(bobUID).Run(notFound, "kettle", "pull", "--data", n.Data, id, "--include", "adapter.bin", "--to", "loot")
}

func TestLsHidesARepositoryThatHasTurnedPrivate(t *testing.T) {
	c := cluster.New(t, 0, public)
	n, alice := c.Serve(1)[0], c.User(aliceUID)
	shown := func() bool {
		return strings.Contains(alice.Run(0, "kettle", "ls", "--data", n.Data).Stdout, public.Name)
	}
	n.Run(0, "kettle", "pull", "--data", n.Data, public.Name)
	before := shown()
	c.Hub.SetAccess(public.Name, hub.Private)
	awaitRefusal(c, n, "", public.Name)
	after := shown()
	if n.Run(0, "kettle", "pin", "--data", n.Data, public.Name); !before || after || !shown() {
		t.Errorf("shown while public: %v; once private: %v; once pinned: %v", before, after, shown())
	}
}

func TestAPinThatCannotBeMendedDoesNotShowItsName(t *testing.T) {
	data := t.TempDir()
	table := kept.Open(kept.Config{FS: vfs.OS{}, Data: data, Changed: func([]catalog.Copy) {}})
	pin := kept.Entry{Reason: inventory.Pinned, Release: inventory.Release{Title: inventory.Title{Name: private.Name, Private: true}}}
	folder := filepath.Join(data, kept.Folder)
	if err := errors.Join(table.Put(pin), os.RemoveAll(folder), os.WriteFile(folder, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if table.Mend(); table.Trouble() == "" || strings.Contains(table.Trouble(), private.Name) {
		t.Errorf("status would say %q", table.Trouble())
	}
}

func TestAHoldStartsOverWhenItsCommitIsDropped(t *testing.T) {
	c := cluster.New(t, 0, public)
	old := c.Hub.Versions(public.Name, hub.DefaultBranch)[0].Commit
	var dropped atomic.Bool
	n := c.Me().Serve("--hub", front(c, func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, old+"/"+shard) && !dropped.Swap(true) {
			c.Inject(hub.Fault{Kind: hub.MoveBranch})
		}
		gone := dropped.Load() && strings.Contains(r.URL.Path, old)
		if gone {
			w.Header().Set("X-Error-Code", "RevisionNotFound")
			w.WriteHeader(http.StatusNotFound)
		}
		return gone
	}, nil))
	n.Run(0, "kettle", "path", "--data", n.Data, public.Name, "--include", "config.json")
	if folder := n.Run(0, "kettle", "path", "--data", n.Data, public.Name).Stdout; !dropped.Load() {
		t.Error("the commit was not dropped")
	} else {
		n.Run(0, "test", "-f", filepath.Join(folder, shard))
	}
}

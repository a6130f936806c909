package delivery

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAKilledPullsFilesAreNamedAndPruned(t *testing.T) {
	config := hub.File{Path: "config.json", Size: 100, Plain: true}
	old := []hub.File{
		config,
		{Path: "old.py", Size: 10, Plain: true},
		{Path: "old/weights.bin", Size: 2 << 20},
		{Path: "slow.bin", Size: 2 << 20},
	}
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: old})
	n, me := c.Serve(1)[0], c.Me()
	c.Inject(hub.Fault{Kind: hub.Stall, Path: "slow.bin"})
	first := me.Command("kettle", "pull", "--data", n.Data, "org/model", "--to", "got")
	c.Must(first.Start())
	c.Await("the other files have arrived", func() bool {
		return me.Start("ls", "got/old/weights.bin", "got/old.py")().Code == 0
	})
	c.Must(first.Process.Kill())
	_ = first.Wait()

	_, err := c.Hub.Commit("org/model", "v2", []hub.File{config, {Path: "new.safetensors", Size: 2 << 20}})
	c.Must(err)
	c.Must(os.Rename(filepath.Join(me.Home, "got"), filepath.Join(me.Home, "moved")))
	pull := []string{"pull", "--data", n.Data, "org/model@v2", "--to", filepath.Join(me.Home, "moved")}
	said := me.Run(0, "kettle", pull...).Stderr
	if !strings.Contains(said, `--prune would remove: "old.py", "old/weights.bin".`) {
		t.Error(said)
	}
	done := c.Me().Run(0, "kettle", append(pull, "--prune", "--json")...).Stdout // with another home
	if left := me.Run(0, "ls", "-A", "moved").Stdout; left != "config.json\nnew.safetensors" {
		t.Errorf("the folder has %q", left)
	}
	if id := me.Run(0, "kettle", "hash", "moved").Stdout; !strings.Contains(done, id) {
		t.Errorf("the folder's identifier is %s, but the pull said %s", id, done)
	}
}

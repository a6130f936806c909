package upgrade

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAFolderOfTheLastReleaseIsPrunedAsItWouldHaveBeen(t *testing.T) {
	file := func(path string) hub.File { return hub.File{Path: path, Size: 100, Plain: true} }
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: []hub.File{file("config.json"), file("old.py"), file("single.json")}})
	n := c.Me().Running(cluster.Format2).Serve()
	kettle(n, 0, "pull", "hf://org/model/single.json", "--to", "got")
	kettle(n, 0, "pull", "org/model", "--to", "got")
	n.Stop()
	n.Upgrade()

	kettle(n, 0, "pull", "org/model", "--to", "got")
	_, err := c.Hub.Commit("org/model", "v2", []hub.File{file("config.json")})
	c.Must(err)
	kettle(n, 0, "pull", "org/model@v2", "--to", "got", "--prune")
	if left := n.Run(0, "ls", "-A", "got").Stdout; left != "config.json\nsingle.json" {
		t.Errorf("the folder has %q", left)
	}
}

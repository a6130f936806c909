package security

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestOnlyAPublishThatBindsItsTagOpensItsFiles(t *testing.T) {
	bait := listsShardOf(private, "thief/bait", "loot")
	c := cluster.New(t, 0, private, bait)
	c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "loot"})
	n, keeper := c.Me().Serve("--namespace", "team"), c.Me().Serve("--namespace", "team")
	c.Settle()
	content, _ := io.ReadAll(c.Hub.Open(digestOf(c, private)))
	c.Must(os.WriteFile(filepath.Join(n.Home, shard), content, 0o600))
	c.Must(os.WriteFile(filepath.Join(n.Home, "first"), []byte("first"), 0o600))
	n.Run(0, "kettle", "publish", "--data", n.Data, "first", "team/model@v1")
	n.Run(invalid, "kettle", "publish", "--data", n.Data, shard, "team/model@v1")
	if r := pulls(c, keeper, "", bait.Name); r.Code != denied {
		t.Errorf("the thief's pull ended with %+v", r)
	}
	n.Run(0, "kettle", "publish", "--data", n.Data, shard, "team/model@v2")
	for _, n := range c.Nodes {
		c.Await("each copy is public", func() bool {
			marks, _ := filepath.Glob(filepath.Join(n.Data, "marks", "*"+digestOf(c, private)+"*.public"))
			return len(marks) > 0
		})
	}
}

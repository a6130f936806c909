package clients

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	shard     = "model-1.safetensors"
	shardSize = 12<<20 + 1
)

var model = hub.Repo{Name: "org/model", Files: []hub.File{
	{Path: "config.json", Size: 100, Plain: true},
	{Path: "empty", Plain: true},
	{Path: shard, Size: shardSize},
	{Path: "onnx/caf\u00e9 #1.onnx", Size: 300 << 10},
}}

// javascript starts the npm client against an endpoint.
func javascript(c *cluster.Cluster, endpoint, token string, args ...string) (wait func() cluster.Result) {
	c.Helper()
	_, noNode := exec.LookPath("node")
	if _, err := os.Stat("node_modules/@huggingface/hub"); err != nil || noNode != nil {
		cluster.Missing(c.T, "Node.js, and `npm ci` run in tests/clients")
	}
	driver, err := filepath.Abs("hub_driver.js")
	c.Must(err)
	return c.Me().With("HF_ENDPOINT="+endpoint, "HF_TOKEN="+token).Start("node", append([]string{driver}, args...)...)
}

// snapshot starts a download of the model. Its check ends the test unless that succeeds.
func snapshot(c *cluster.Cluster, n *cluster.Node) (check func()) {
	return snapshotInto(c, n, c.TempDir())
}

func snapshotInto(c *cluster.Cluster, n *cluster.Node, cache string) (check func()) {
	wait := javascript(c, n.URL, "", "snapshot", model.Name, cache)
	return func() {
		c.Helper()
		r := wait()
		if r.Code != 0 {
			c.Fatal(r.Stderr)
		}
		c.Holds(r.Stdout, model.Name)
	}
}

func awaitMidShard(c *cluster.Cluster) {
	c.Await("the shard is under way", func() bool { return c.Hub.Sent(cluster.Site) > shardSize/4 })
}

func TestJavaScriptOnAColdSite(t *testing.T) {
	c := cluster.New(t, 0, model)
	var checks []func()
	for _, n := range c.Serve(3) {
		checks = append(checks, snapshot(c, n))
	}
	for _, check := range checks {
		check()
	}
	if sent := c.Hub.Sent(cluster.Site); sent > shardSize*13/10 {
		t.Errorf("the hub sent %d bytes for a shard of %d", sent, shardSize)
	}

	release := c.Hub.Versions(model.Name, hub.DefaultBranch)[0]
	slice := make([]byte, 8)
	for _, f := range release.Files {
		if f.Path == shard {
			c.Hub.Open(f.SHA256).ReadAt(slice, 300000)
		}
	}
	want := fmt.Sprintf(`{"commit":%q,"files":["config.json","empty",%q,"onnx",%q],"slice":"%x","exists":[true,false],"missing":null}`,
		release.Commit, shard, model.Files[3].Path, slice)
	if r := javascript(c, c.Nodes[0].URL, "", "tour", model.Name, shard)(); r.Stdout != want {
		t.Errorf("got  %s\nwant %s\n%s", r.Stdout, want, r.Stderr)
	}
}

func TestJavaScriptWhileTheHubMisbehaves(t *testing.T) {
	c := cluster.New(t, 16<<20, model)
	nodes := c.Serve(2)
	c.Inject(hub.Fault{Kind: hub.ServerError, Count: 2})
	c.Inject(hub.Fault{Kind: hub.CutBody, Path: shard, Count: 2})
	c.Inject(hub.Fault{Kind: hub.FlipBit, Path: shard, Offset: shardSize / 2, Count: 1})
	// A client that starts after the branch has moved is right to get the newer commit. So the shard is held back until
	// both have written down which commit they are after, and both then meet every fault in mid-download.
	lift := c.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	caches := []string{t.TempDir(), t.TempDir()}
	first := snapshotInto(c, nodes[0], caches[0])
	second := snapshotInto(c, nodes[1], caches[1])
	for _, cache := range caches {
		c.Await("the client has looked the branch up", func() bool {
			_, err := os.Stat(filepath.Join(cache, "models--org--model", "refs", hub.DefaultBranch))
			return err == nil
		})
	}
	lift()
	awaitMidShard(c)
	c.Inject(hub.Fault{Kind: hub.ExpireLinks})
	c.Inject(hub.Fault{Kind: hub.MoveBranch})
	c.Inject(hub.Fault{Kind: hub.Outage, For: 500 * time.Millisecond})
	first()
	second()
}

func TestJavaScriptWhenTheCoordinatorIsKilled(t *testing.T) {
	c := cluster.New(t, 8<<20, model)
	nodes := c.Serve(3)
	for i, n := range nodes {
		if strings.Contains(n.Status(), fmt.Sprintf(`"coordinator":%q`, n.Listen)) {
			nodes[0], nodes[i] = n, nodes[0]
		}
	}
	cache := t.TempDir()
	victim := javascript(c, nodes[0].URL, "", "snapshot", model.Name, cache)
	first, second := snapshot(c, nodes[1]), snapshot(c, nodes[2])
	awaitMidShard(c)
	lift := c.Inject(hub.Fault{Kind: hub.Stall})
	nodes[0].Kill()
	lift()
	if r := victim(); r.Code == 0 {
		t.Error("the client of the killed node reported success")
	}
	nodes[0].Boot()
	first()
	second()
	again := javascript(c, nodes[0].URL, "", "snapshot", model.Name, cache)()
	c.Holds(again.Stdout, model.Name)
}

func TestJavaScriptNeedsTheToken(t *testing.T) {
	private := model
	private.Access, private.Tokens = hub.Private, []string{"hf_good"}
	c := cluster.New(t, 0, private)
	n := c.Serve(1)[0]
	c.Holds(javascript(c, n.URL, "hf_good", "snapshot", model.Name, t.TempDir())().Stdout, model.Name)
	if r := javascript(c, n.URL, "", "snapshot", model.Name, t.TempDir())(); !strings.HasPrefix(r.Stderr, "401") {
		t.Errorf("without a token: %+v", r)
	}
}

func TestTwentyClientsCostOneCopy(t *testing.T) {
	for _, name := range []string{"org/model", "datasets/org/data"} {
		t.Run(name, func(t *testing.T) {
			c := cluster.New(t, 16<<20, hub.Repo{Name: name, Files: model.Files})
			nodes := c.Serve(4)
			var waits []func() cluster.Result
			for i := range 20 {
				waits = append(waits, javascript(c, nodes[i%len(nodes)].URL, "", "snapshot", name, t.TempDir()))
			}
			for _, wait := range waits {
				c.Holds(wait().Stdout, name)
			}
			if sent := c.Hub.Sent(cluster.Site); sent > shardSize*13/10 {
				t.Errorf("the hub sent %d bytes for a shard of %d", sent, shardSize)
			}
		})
	}
}

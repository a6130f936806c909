package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

const laterVersion = "99.0.0"

// buildLater builds a release whose messages all have fields and kinds that this one does not know; see testdata/later.go.
func buildLater(c *cluster.Cluster) (program string) {
	dir := c.Me().Home
	pkg, err := filepath.Abs("../../internal/wire")
	c.Must(err)
	extension, err := filepath.Abs("testdata/later.go")
	c.Must(err)
	codec, err := os.ReadFile(pkg + "/codec.go")
	c.Must(err)
	c.Must(os.WriteFile(dir+"/codec.go", bytes.Replace(codec, []byte("func Encode("), []byte("func encodeAsToday("), 1), 0o644))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{pkg + "/codec.go": dir + "/codec.go", pkg + "/later.go": extension}})
	c.Must(err)
	c.Must(os.WriteFile(dir+"/overlay", overlay, 0o644))
	build := exec.Command("go", "build", "-overlay", dir+"/overlay", "-o", dir+"/kettle",
		"-ldflags", "-X github.com/kettle-swarm/kettle/internal/cli/build.release="+laterVersion, "../../cmd/kettle")
	if output, err := build.CombinedOutput(); err != nil {
		c.Fatalf("%v\n%s", err, output)
	}
	return dir + "/kettle"
}

func get(c *cluster.Cluster, url string) (code int, body string) {
	resp, err := web.Client.Get(url)
	c.Must(err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	c.Must(err)
	return resp.StatusCode, string(text)
}

func awaitReady(c *cluster.Cluster, n *cluster.Node) {
	c.Helper()
	c.Await(n.Listen+" is ready", func() bool { code, _ := get(c, n.URL+"/readyz"); return code == http.StatusOK })
}

func statusOf(c *cluster.Cluster, n *cluster.Node) (s status.Node) {
	c.Must(json.Unmarshal([]byte(n.Status()), &s))
	return s
}

// pullAll starts a pull on every machine, and returns a function that sees them all succeed.
func pullAll(c *cluster.Cluster, repo string) (finish func()) {
	var waits []func() cluster.Result
	for _, n := range c.Nodes {
		waits = append(waits, n.Start("kettle", "pull", "--data", n.Data, repo, "--to", repo))
	}
	return func() {
		c.Helper()
		for i, wait := range waits {
			if r := wait(); r.Code != 0 {
				c.Fatalf("the pull of %s on %s: %+v", repo, c.Nodes[i].Listen, r)
			}
			c.Holds(filepath.Join(c.Nodes[i].Home, repo), repo)
		}
	}
}

// Each machine in turn is upgraded in the middle of a pull that all of them are making. The site then finishes that pull with
// one more machine on the later release.
func TestALaterReleaseRollsThroughABusySiteAndNoPullNotices(t *testing.T) {
	const machines, size = 4, 32 << 20
	var repos []hub.Repo
	for i := range machines {
		repos = append(repos, hub.Repo{Name: fmt.Sprint("org/step-", i), Files: []hub.File{
			{Path: "config.json", Size: 100, Plain: true}, {Path: "weights.bin", Size: size},
		}})
	}
	c := cluster.New(t, 0, repos...)
	later := buildLater(c)
	for i, n := range c.Serve(machines) {
		before := c.Hub.Counters(cluster.Site).Bytes
		lift := c.Inject(hub.Fault{Kind: hub.ChangeRate, Rate: 512 << 10})
		finish := pullAll(c, repos[i].Name)
		received := statusOf(c, n).Received.Total()
		c.Await("pieces arrive", func() bool { return statusOf(c, n).Received.Total() > received+1<<20 })
		n.Stop()
		n.UpgradeTo(later)
		awaitReady(c, n)
		c.Await("pieces arrive from peers", func() bool { return statusOf(c, n).Received.Site > 0 })
		lift()
		finish()
		if copies := float64(c.Hub.Counters(cluster.Site).Bytes-before) / size; copies > 1.3 {
			t.Errorf("with %d machines upgraded, the site fetched %.2f copies", i+1, copies)
		}
		c.Settle()
		listed := kettle(c.Nodes[machines-1], 0, "nodes", "--patience", "1m").Stdout
		if strings.Count(listed, fmt.Sprint(laterVersion, ", protocol ", wire.Version)) != i+1 || strings.Contains(listed, "silent") {
			t.Errorf("with %d machines upgraded:\n%s", i+1, listed)
		}
	}
	for _, n := range c.Nodes {
		log, err := os.ReadFile(n.Log)
		if c.Must(err); bytes.Contains(log, []byte(wire.Garbled.String())) {
			t.Errorf("%s has refused a message", n.Listen)
		}
	}
}

func TestARolloutThatWaitsForReadinessCrossesABreakInTheProtocol(t *testing.T) {
	t.Parallel()
	for commit, protocol := range map[string]string{cluster.Format2: "protocol 3", cluster.Format4: "protocol 4"} {
		t.Run(commit, func(t *testing.T) { rollAcrossABreak(t, commit, protocol) })
	}
}

func rollAcrossABreak(t *testing.T, commit, protocol string) {
	c := cluster.New(t, 0, model("org/model"))
	for range 3 {
		c.Me().Running(commit).Serve()
	}
	c.Settle()
	first, last := c.Nodes[2], c.Nodes[0]
	c.Await("the site is on the disk", func() bool {
		roster, _ := os.ReadFile(filepath.Join(first.Data, "roster"))
		return bytes.Contains(roster, []byte(c.Nodes[1].Listen))
	})
	for _, n := range []*cluster.Node{first, c.Nodes[1], last} {
		n.Stop()
		n.Upgrade()
		if awaitReady(c, n); n != first {
			continue
		}
		c.Await("it has met both others", func() bool { return len(statusOf(c, n).OtherProtocols) == 2 })
		var metrics string
		c.Await("the metrics call it ready", func() bool { // That takes a synced write within two seconds, which a busy disk can miss.
			began := time.Now()
			_, metrics = get(c, n.URL+"/metrics")
			ready := strings.Contains(metrics, "kettle_ready 1\n")
			if !ready && time.Since(began) < 2*time.Second {
				_, why := get(c, n.URL+"/readyz")
				t.Errorf("it has stopped being ready, and not for a slow disk: %s", why)
			}
			return ready
		})
		doctor := n.Start("kettle", "doctor", "--data", n.Data)().Stdout
		nodes := n.Start("kettle", "nodes", "--data", n.Data)().Stdout
		for text, want := range map[string][]string{
			metrics: {"kettle_other_protocol_machines 2\n", fmt.Sprintf(`protocol="%d"`, wire.Version)},
			doctor:  {"warn  version", "with " + protocol},
			nodes:   {", " + protocol},
		} {
			for _, part := range want {
				if !strings.Contains(text, part) {
					t.Errorf("no %q in:\n%s", part, text)
				}
			}
		}
	}
	pullAll(c, "org/model")()
	c.Await("no machine is taken for an old one", func() bool { return len(statusOf(c, first).OtherProtocols) == 0 })
}

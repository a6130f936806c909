package clients

import (
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// hubPython returns a driver for Python's huggingface_hub. Debian has no package of that, so these tests run only if
// HUB_PYTHON names an interpreter that can import it.
func hubPython(t *testing.T) driver {
	interpreter := os.Getenv("HUB_PYTHON")
	if interpreter == "" {
		t.Skip("set HUB_PYTHON to a Python that has huggingface_hub")
	}
	return func(c *cluster.Cluster, endpoint string, args ...string) func() cluster.Result {
		script, err := filepath.Abs("hub_driver.py")
		c.Must(err)
		user := c.Me().With("HF_ENDPOINT="+endpoint, "HF_HUB_DISABLE_XET=1", "HF_HUB_DISABLE_PROGRESS_BARS=1")
		return user.Start(interpreter, append([]string{"-B", script}, args...)...)
	}
}

func TestPythonSeesTheSameHub(t *testing.T) {
	compare(t, hubPython(t), map[string]string{"list_repo_files, gated, no token": "raises GatedRepoError"})
}

// underRun starts the Python driver as a job that holds some targets.
func underRun(c *cluster.Cluster, user cluster.User, targets string, args ...string) func() cluster.Result {
	script, err := filepath.Abs("hub_driver.py")
	c.Must(err)
	run := slices.Concat([]string{"run", "--data", c.Nodes[0].Data}, strings.Fields(targets),
		[]string{"--", os.Getenv("HUB_PYTHON"), "-B", script}, args)
	return user.With("HF_HUB_DISABLE_PROGRESS_BARS=1").Start("kettle", run...)
}

func TestPythonSeesTheSameHubUnderRun(t *testing.T) {
	direct := hubPython(t)
	drive := func(c *cluster.Cluster, endpoint string, args ...string) func() cluster.Result {
		if len(c.Nodes) == 0 {
			return direct(c, endpoint, args...)
		}
		return underRun(c, c.Me().With("HF_HUB_DISABLE_XET=1"), model.Name+" --exclude "+shard, args...) // The stand-in takes no Xet uploads.
	}
	compare(t, drive, map[string]string{"list_repo_files, gated, no token": "raises GatedRepoError"})
}

// publishTwoTags starts a site that has team/policy@one and then team/policy@two.
func publishTwoTags(t *testing.T) (*cluster.Cluster, *cluster.Node) {
	hubPython(t)
	c := cluster.New(t, 0, hub.Repo{Name: "team/policy", Files: []hub.File{{Path: "config.json", Size: 9}}})
	c.Me().Serve("--namespace", "team")
	n := c.Me().Serve("--namespace", "team")
	c.Settle()
	for _, tag := range []string{"one", "two"} {
		dir := t.TempDir()
		c.Must(os.WriteFile(filepath.Join(dir, "config.json"), []byte(tag), 0o644))
		n.Run(0, "kettle", "publish", "--data", n.Data, dir, "team/policy@"+tag)
	}
	return c, n
}

func TestPythonChecksAccessToAPublishedNameAndListsItsCommits(t *testing.T) {
	c, n := publishTwoTags(t)
	const want = "['two', 'one']\n['one']\nRepositoryNotFoundError\nRevisionNotFoundError"
	for _, wait := range []func() cluster.Result{
		hubPython(t)(c, n.URL, "history", "team/policy"), underRun(c, c.Me(), "team/policy", "history", "team/policy"),
	} {
		if r := wait(); r.Stdout != want {
			t.Errorf("got %+v", r)
		}
	}
}

func TestPythonGetsThePublishedTagThatRunHolds(t *testing.T) {
	c, n := publishTwoTags(t)
	const online = "one\none\n1 ['config.json']\n[True, False]\nTrue\none one"
	for range 2 { // The hub is up, and then down.
		for variable, want := range map[string]string{
			"A=b": online, "HF_ENDPOINT=" + n.URL: online, "HF_ENDPOINT=" + c.Hub.URL(cluster.Site): online,
			"HTTP_PROXY=http://127.0.0.1:1": online, "HF_HUB_OFFLINE=1": "one one",
		} {
			if r := underRun(c, c.Me().With(variable), "team/policy@one", "held", "team/policy")(); r.Stdout != want {
				t.Errorf("with %s: %+v", variable, r)
			}
		}
		c.Inject(hub.Fault{Kind: hub.Outage})
	}
}

// The front keeps connections waiting while the daemon is down, as the package's socket does.
func TestPythonOutlastsACrash(t *testing.T) {
	drive := hubPython(t)
	c := cluster.New(t, 4<<20, model)
	n := c.Serve(1)[0]
	endpoint, err := url.Parse(n.URL)
	c.Must(err)
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	var down sync.Mutex
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		down.Lock()
		up := proxy
		down.Unlock()
		up.ServeHTTP(w, r)
	}))
	defer front.Close()
	wait := drive(c, front.URL, "snapshot", model.Name, t.TempDir())
	awaitMidShard(c)
	down.Lock()
	n.Kill()
	n.Boot()
	down.Unlock()
	r := wait()
	if r.Code != 0 {
		t.Fatalf("the client did not finish: %+v", r)
	}
	c.Holds(r.Stdout, model.Name)
}

func TestPythonOutlastsARestart(t *testing.T) {
	drive := hubPython(t)
	c := cluster.New(t, 4<<20, model)
	n := c.Serve(1)[0]
	wait := drive(c, n.URL, "snapshot", model.Name, t.TempDir())
	awaitMidShard(c)
	lift := c.Inject(hub.Fault{Kind: hub.Stall})
	n.Stop()
	lift()
	n.Boot()
	r := wait()
	if r.Code != 0 || !strings.Contains(r.Stderr, "Retry") {
		t.Fatalf("the client did not retry and finish: %+v", r)
	}
	c.Holds(r.Stdout, model.Name)
}

// The endpoint refuses a careless resume, and this reader's requests look much like one.
func TestPythonReadsTheEndOfAFileThatHasChanged(t *testing.T) {
	drive := hubPython(t)
	c := cluster.New(t, 0, model)
	n := c.Serve(1)[0]
	for range 2 {
		files := c.Hub.Versions(model.Name, hub.DefaultBranch)
		now := files[len(files)-1].Files
		file := now[slices.IndexFunc(now, func(f history.Entry) bool { return f.Path == shard })]
		content, err := io.ReadAll(c.Hub.Open(file.SHA256))
		c.Must(err)
		want := hex.EncodeToString(content[len(content)-8:])
		for way, r := range map[string]cluster.Result{
			"at the endpoint": drive(c, n.URL, "footer", model.Name)(), "in a job": underRun(c, c.Me(), model.Name, "footer", model.Name)(),
		} {
			if r.Stdout != want {
				t.Errorf("%s: want %s, got %+v", way, want, r)
			}
		}
		_, err = c.Hub.Commit(model.Name, hub.DefaultBranch, []hub.File{{Path: shard, Size: file.Size, Content: "changed"}})
		c.Must(err)
		n.Stop()
		n.Boot()
	}
}

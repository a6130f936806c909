//go:build linux

package addresses

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

var files = []hub.File{
	{Path: "config.json", Size: 100, Plain: true},
	{Path: "onnx/a b.onnx", Size: 1000},
	{Path: "onnx2/model.onnx", Size: 3 << 20},
}

const everything = "config.json, onnx/a b.onnx, onnx2/model.onnx"

// contents names the files under a folder.
func contents(dir string) string {
	var names []string
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() && !strings.HasPrefix(name, ".") {
			names = append(names, name)
		}
		return nil
	})
	return strings.Join(names, ", ")
}

func TestHubURLsNameRepositories(t *testing.T) {
	c := cluster.New(t, 0,
		hub.Repo{Name: "org/private", Files: files, Access: hub.Private, Tokens: []string{"good"}},
		hub.Repo{Name: "datasets/org/data", Files: files[1:]})
	n := c.Serve(1)[0]
	base := c.Hub.URL(cluster.Site)
	user := n.With("HF_TOKEN=good") // Only the daemon is told which server is the hub.
	for address, want := range map[string]string{
		base + "/org/private":                                         everything,
		base + "/org/private/tree/main":                               everything,
		base + "/org/private/tree/main/onnx":                          "onnx/a b.onnx",
		base + "/org/private/blob/main/config.json":                   "config.json",
		base + "/org/private/resolve/main/onnx/a%20b.onnx?download=1": "a b.onnx",
		base + "/datasets/org/data/resolve/main/onnx2/model.onnx":     "model.onnx",
		"https://huggingface.co/org/private/blob/main/config.json":    "config.json",
		"hf://org/private@main/onnx2/model.onnx":                      "model.onnx",
		"hf://datasets/org/data/onnx":                                 "onnx/a b.onnx",
	} {
		to := t.TempDir()
		r := user.Run(0, "kettle", "pull", "--data", n.Data, "--to", to, address)
		id := user.Run(0, "kettle", "hash", r.Stdout).Stdout
		if got := contents(to); got != want || !strings.Contains(r.Stderr, "Verified") || !strings.Contains(r.Stderr, id) {
			t.Errorf("%s gave %q, want %q with the identifier %s:\n%s", address, got, want, id, r.Stderr)
		}
	}
	n.Run(3, "kettle", "pull", "--data", n.Data, base+"/org/private")
	n.Run(3, "kettle", "pull", "--data", n.Data, base+"/org/private/resolve/main/config.json")
	user.Run(3, "kettle", "pull", "--data", n.Data, base+"/org/private/resolve/main/onn")

	snapshot := n.Run(0, "kettle", "pull", "--data", n.Data, "datasets/org/data").Stdout
	c.Holds(snapshot, "datasets/org/data")
	if !strings.Contains(snapshot, "/datasets--org--data/snapshots/") {
		t.Errorf("the dataset is in %s, where the hub's clients do not look", snapshot)
	}
}

func TestAlteredBytesFromAHubURLAreNotDelivered(t *testing.T) {
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: files})
	n := c.Serve(1)[0]
	c.Inject(hub.Fault{Kind: hub.FlipBit, Path: "onnx2/model.onnx", Offset: 1 << 20})
	to := t.TempDir()
	n.Run(8, "kettle", "pull", "--data", n.Data, "--to", to, c.Hub.URL(cluster.Site)+"/org/model/resolve/main/onnx2/model.onnx")
	if got := contents(to); got != "" {
		t.Errorf("the pull left %s", got)
	}
}

func TestOnlyAURLThatStatesItsDigestIsVerified(t *testing.T) {
	const content = "some weights"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			t.Errorf("%s was sent the hub's token", r.URL)
		}
		if !strings.HasPrefix(r.URL.Path, "/unversioned") {
			w.Header().Set("ETag", `"1"`)
		}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(content))
	}))
	defer server.Close()
	c := cluster.New(t, 0)
	n := c.Serve(1)[0]
	right := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	wrong := fmt.Sprintf("%x", sha256.Sum256(nil))
	for path, want := range map[string]string{
		"/org/model/resolve/main/a.bin":  "Downloaded",
		"/v2/m/blobs/sha256:" + right:    "Verified",
		"/v2/m/blobs/sha256:" + wrong:    "does not have the SHA-256",
		"/a.bin#sha256=" + right:         "Verified",
		"/a.bin#sha256=" + wrong:         "does not have the SHA-256",
		"/unversioned/sha256-" + right:   "Verified",
		"/unversioned/sha256%3A" + wrong: "does not have the SHA-256",
	} {
		to := t.TempDir()
		r := n.With("HF_TOKEN=secret").Start("kettle", "pull", "--data", n.Data, "--to", to, server.URL+path)()
		sound := !strings.Contains(path, wrong)
		if (r.Code == 0) != sound || (contents(to) != "") != sound || !strings.Contains(r.Stderr, want) ||
			strings.Contains(r.Stderr, "Verified") != (want == "Verified") {
			t.Errorf("%s exited with %d and left %q; want %q in:\n%s", path, r.Code, contents(to), want, r.Stderr)
		}
	}
}

func TestABitThatFlipsUnderAStatedDigestIsRepaired(t *testing.T) {
	for name, address := range map[string]string{
		"in the path": "/blobs/sha256:%x", "in the fragment": "/a.bin#sha256=%x", "with no ETag": "/unversioned/sha256-%x",
	} {
		t.Run(name, func(t *testing.T) {
			content := strings.Repeat("some weights", 300_000)
			var spoilt atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !strings.HasPrefix(r.URL.Path, "/unversioned") {
					w.Header().Set("ETag", `"1"`)
				}
				sent := content
				if r.Method == http.MethodGet && r.Header.Get("Range") != "bytes=0-0" && !spoilt.Swap(true) {
					sent = strings.ToUpper(content)
				}
				http.ServeContent(w, r, "", time.Time{}, strings.NewReader(sent))
			}))
			defer server.Close()
			c := cluster.New(t, 0)
			url := server.URL + fmt.Sprintf(address, sha256.Sum256([]byte(content)))
			for _, n := range c.Serve(2) {
				r := n.Run(0, "kettle", "pull", "--data", n.Data, "--to", "got", url)
				if got, err := os.ReadFile(r.Stdout); err != nil || string(got) != content || !spoilt.Load() {
					t.Errorf("the pull left other bytes (%v)", err)
				}
			}
		})
	}
}

func TestAPlainFileOnTheHubsServerIsNotTakenForARepository(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/files/weights", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("some weights"))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	user := cluster.New(t, 0).Me().With("HF_ENDPOINT=" + server.URL)
	r := user.Run(0, "kettle", "pull", "--data", "data", server.URL+"/files/weights")
	if r.Stdout != filepath.Join(user.Home, "weights") {
		t.Errorf("the pull printed %s", r.Stdout)
	}
}

func TestAPullOfAURLSaysThatItWaitsForItsSite(t *testing.T) {
	c := cluster.New(t, 0)
	seed := c.Me().Serve()
	seed.Stop()
	n := c.Me().Serve()
	url := c.Hub.BareURL(cluster.Site, "model.bin")
	said := n.Run(5, "kettle", "pull", "--data", n.Data, "--timeout", "3s", url).Stderr
	if !strings.Contains(said, "cannot reach site") {
		t.Errorf("the pull does not say what it waited for:\n%s", said)
	}
}

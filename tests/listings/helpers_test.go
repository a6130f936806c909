package listings

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	repo = "org/model"
	file = "modeling.py"
	// branchLife is how long a site may go on using the hub's answer about a branch, and a little more.
	branchLife = 5500 * time.Millisecond
)

// version returns the files of a commit, which differ with the label.
func version(label string) []hub.File {
	return []hub.File{{Path: file, Size: 100, Content: label, Plain: true}}
}

// site is a cluster whose nodes reach the hub through a front, which a test can make misbehave.
type site struct {
	*cluster.Cluster
	front *httptest.Server
	// intercept sees each request first, and reports whether it has answered it.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
}

func newSite(t *testing.T) *site {
	s := &site{Cluster: cluster.New(t, 0, hub.Repo{Name: repo, Files: version("first")})}
	target, err := url.Parse(s.Hub.URL(cluster.Site))
	s.Must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		r.Header.Del("Date") // The front's own takes its place.
		return nil
	}
	s.heal()
	s.front = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !(*s.intercept.Load())(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(s.front.Close)
	return s
}

func (s *site) spoil(f func(http.ResponseWriter, *http.Request) bool) { s.intercept.Store(&f) }

func (s *site) heal() { s.spoil(func(http.ResponseWriter, *http.Request) bool { return false }) }

func (s *site) fail() {
	s.spoil(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
}

// serve starts nodes that use the front, and waits for the site to form.
func (s *site) serve(count int) {
	for range count {
		s.Me().Serve("--hub", s.front.URL)
	}
	s.Settle()
}

// head returns the newest commit of the branch, and the digest of its file.
func (s *site) head() (commit, digest string) {
	versions := s.Hub.Versions(repo, hub.DefaultBranch)
	latest := versions[len(versions)-1]
	return latest.Commit, latest.Files[0].SHA256
}

func (s *site) push(label string) {
	_, err := s.Hub.Commit(repo, hub.DefaultBranch, version(label))
	s.Must(err)
}

// pull returns the digest of the one file that a pull delivers, and whether the pull said that it used memory.
func (s *site) pull(n *cluster.Node, target string) (digest string, remembered bool) {
	s.Helper()
	dir, err := os.MkdirTemp(n.Home, "to-")
	s.Must(err)
	events := strings.Split(n.Run(0, "kettle", "pull", "--data", n.Data, "--json", "--to", dir, target).Stdout, "\n")
	var done struct{ Remembered bool }
	s.Must(json.Unmarshal([]byte(events[len(events)-1]), &done))
	content, err := os.ReadFile(filepath.Join(dir, file))
	s.Must(err)
	return fmt.Sprintf("%x", sha256.Sum256(content)), done.Remembered
}

// get is pull for the endpoint.
func (s *site) get(n *cluster.Node, target string) (digest string, remembered bool) {
	s.Helper()
	_, revision, pinned := strings.Cut(target, "@")
	if !pinned {
		revision = hub.DefaultBranch
	}
	response, err := web.Client.Get(n.URL + "/" + repo + "/resolve/" + revision + "/" + file)
	s.Must(err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	s.Must(err)
	return fmt.Sprintf("%x", sha256.Sum256(content)), response.Header.Get("X-Kettle-Remembered") != ""
}

// delivers checks that both doors of a node give the hub's newest file, and say rightly whether they used memory.
func (s *site) delivers(n *cluster.Node, target string, fromMemory bool) {
	s.Helper()
	_, want := s.head()
	if got, remembered := s.pull(n, target); got != want || remembered != fromMemory {
		s.Errorf("the pull of %s gave %.8s, remembered: %v; want %.8s, %v", target, got, remembered, want, fromMemory)
	}
	if got, remembered := s.get(n, target); got != want || remembered != fromMemory {
		s.Errorf("the endpoint gave %.8s, remembered: %v; want %.8s, %v", got, remembered, want, fromMemory)
	}
}

// records returns the paths of the listings on a node's disk.
func (s *site) records(n *cluster.Node) []string {
	paths, err := filepath.Glob(filepath.Join(n.Data, "catalog", "*", "[0-9a-f]???????????????????????????????"))
	s.Must(err)
	return paths
}

// tamper stops a node, changes the one listing on its disk, and starts it again. The record is left as a release that
// did not note the hub would have written it.
func (s *site) tamper(n *cluster.Node, change func(record, listing map[string]any)) {
	s.Await("the listing is on disk", func() bool { return len(s.records(n)) == 1 })
	n.Kill()
	path := s.records(n)[0]
	content, err := os.ReadFile(path)
	s.Must(err)
	_, text, _ := strings.Cut(string(content), "\n")
	var record map[string]any
	s.Must(json.Unmarshal([]byte(text), &record))
	delete(record, "hub")
	listing, _ := record["listing"].(map[string]any)
	change(record, listing)
	content, err = json.Marshal(record)
	s.Must(err)
	s.Must(os.WriteFile(path, fmt.Appendf(nil, "%x\n%s", sha256.Sum256(content), content), 0o600))
	n.Boot()
	s.Settle()
}

package node_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/lab/hub"
)

var bare = hub.BareFile{Path: "w.bin", Size: 2 * mib}

func (s *testSite) bareContent() (url string, data []byte) {
	sum := s.hub.BareVersions(bare.Path)[0].Files[0].SHA256
	return s.hub.BareURL(siteName, bare.Path), must(io.ReadAll(s.hub.Open(sum)))
}

// addModel adds the model's files as a folder, and returns the release's identifier.
func (n *testNode) addModel(files ...hub.File) manifest.Hash {
	var additions []node.Addition
	for _, f := range files {
		data, _ := n.site.content(f.Path)
		additions = append(additions, node.Addition{Path: f.Path, File: n.write("added", data)})
	}
	return must(n.Add(n.site.t.Context(), additions, true))
}

func TestAddedFilesServeTheSameSwarm(t *testing.T) {
	t.Parallel()
	content := repo(weights, config)
	content.Bare = []hub.BareFile{bare}
	s := startSite(t, content, 3)
	s.nodes[1].addModel(weights, config)
	url, data := s.bareContent()
	id := must(s.nodes[1].Add(t.Context(), []node.Addition{{Path: bare.Path, File: s.nodes[1].write("w", data), URL: url}}, false))
	probed := s.hub.Sent(siteName)

	pullTogether(s.nodes, model, 2)
	if got := pullTogether(s.nodes, url, 1).ids[bare.Path]; got != id {
		t.Errorf("added as %s, pulled as %s", id, got)
	}
	if sent := s.hub.Sent(siteName) - probed; sent > 16+s.excused(weights.Path, 0) { // A lookup tries one byte of a range.
		t.Errorf("the origin sent %d bytes of files that the site had", sent)
	}
}

func TestPullByIdentifier(t *testing.T) {
	t.Parallel()
	empty := hub.File{Path: "sub/empty", Plain: true}
	s := startSite(t, repo(weights, config, empty), 4).found()
	byName := s.nodes[1].pull(model, 3)
	// Another machine names the release, so that only the pull is in this site's memory.
	release := startSite(t, repo(weights, config, empty), 1).nodes[0].addModel(weights, config, empty)
	must(s.hub.Inject(hub.Fault{Kind: hub.Outage}))

	for path, id := range byName.ids {
		for _, sum := range s.nodes[2].pull(id.String(), 1).sums {
			if sum != byName.sums[path] {
				t.Errorf("the identifier of %s gave another file", path)
			}
		}
	}
	s.nodes[3].pull(release.String(), 3)
	if _, err := s.nodes[3].tryPull(t.Context(), manifest.Hash{1}.String(), ""); !errcode.Is(err, errcode.FileNotFound) {
		t.Errorf("an unknown identifier gave %v", err)
	}
}

// With no digest from the origin, nothing says which of two copies is right, so
// neither may be reported complete once both are known.
func TestTwoIdentifiersForOneURLAreALoudError(t *testing.T) {
	t.Parallel()
	s := startSite(t, hub.Config{Bare: []hub.BareFile{bare}}, 4)
	_, data := s.bareContent()
	flipped := bytes.Clone(data)
	flipped[mib] ^= 1
	var served atomic.Pointer[[]byte]
	served.Store(&data)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"same"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(*served.Load()))
	}))
	t.Cleanup(server.Close)
	url := server.URL + "/" + bare.Path
	must(s.nodes[1].tryPull(t.Context(), url, ""))
	served.Store(&flipped)
	other, inSite := s.nodes[2], s.nodes[2].cfg
	other.stop()
	other.cfg = node.Config{Data: inSite.Data, Hub: inSite.Hub, Log: inSite.Log} // By itself it takes nothing from peers.
	other.start()
	must(other.tryPull(t.Context(), url, ""))
	other.stop()
	served.Store(&data)
	other.cfg = inSite
	other.start()
	s.awaitMembers(4)

	for _, n := range []*testNode{s.nodes[2], s.nodes[1], s.nodes[3]} {
		_, err := n.tryPull(t.Context(), url, "")
		if !errcode.Is(err, errcode.Corrupt) || !strings.Contains(err.Error(), "two identifiers") {
			t.Errorf("%s pulled with %v, want an error about two identifiers", n.cfg.Listen, err)
		}
	}
	eventually(t, "an idle node warns of it", func() bool { return s.nodes[0].warns("two identifiers") })
}

func TestAFileInAFolderComesFromTheHubByItsIdentifier(t *testing.T) {
	t.Parallel()
	nested := hub.File{Path: "onnx/model.onnx", Size: mib}
	s := startSite(t, repo(nested, config), 1)
	n := s.nodes[0]
	id := n.pull(model, 2).ids[nested.Path]
	n.StallCatalog()() // The listing is saved.
	n.stop()
	for _, path := range must(filepath.Glob(filepath.Join(n.cfg.Data, "store", "content", "sha256-*"))) {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	n.start()
	if got := must(n.tryPull(t.Context(), id.String(), "")).ids; got["model.onnx"] != id {
		t.Errorf("got %v, want %s", got, id)
	}
}

func TestAnOldDownloadIsNotAddedAsItsURLsPresentVersion(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	old, present := bytes.Repeat([]byte{1}, mib), bytes.Repeat([]byte{1}, mib)
	present[mib/3]++
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"present"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(present))
	}))
	t.Cleanup(server.Close)
	url, sum := server.URL+"/latest.bin", fmt.Sprintf("%x", sha256.Sum256(present))
	for _, address := range []string{url, url + "#sha256=" + sum} {
		_, err := n.Add(t.Context(), []node.Addition{{Path: "latest.bin", File: n.write("old", old), URL: address}}, false)
		if !errcode.Is(err, errcode.Corrupt) {
			t.Errorf("adding it as %s ended with %v", address, err)
		}
	}
	if r, stored := n.Sealed(func(storage.Record) bool { return true }); stored {
		t.Errorf("additions that were refused have stored %v", r.Key)
	}
	if got := must(n.tryPull(t.Context(), url, "")).sums["latest.bin"]; got != sum {
		t.Error("the pull gave the old version")
	}
}

func TestAdditionsOfAURLCostTheSiteOneCopy(t *testing.T) {
	t.Parallel()
	s := startSite(t, hub.Config{Bare: []hub.BareFile{bare}}, 2)
	url, data := s.bareContent()
	for _, n := range s.nodes {
		must(n.Add(t.Context(), []node.Addition{{Path: bare.Path, File: n.write("w", data), URL: url}}, false))
	}
	if sent := s.hub.Sent(siteName); float64(sent) > 1.3*float64(len(data)) {
		t.Errorf("the origin sent %d bytes of %d", sent, len(data))
	}
	data[0]++ // The match of one file vouches for no other.
	if _, err := s.nodes[1].Add(t.Context(), []node.Addition{{Path: bare.Path, File: s.nodes[1].write("x", data), URL: url}}, false); err == nil {
		t.Error("other bytes were added")
	}
}

func TestAFileThatIsOverwrittenAsItIsComparedIsNotAdded(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	data := bytes.Repeat([]byte{1}, mib)
	var overwritten atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", fmt.Sprintf(`"%v"`, overwritten.Load()))
		if r.Header.Get("Range") == fmt.Sprintf("bytes=0-%d", mib-1) {
			overwritten.Store(true) // The headers are those of the old version.
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}))
	t.Cleanup(server.Close)
	_, err := n.Add(t.Context(), []node.Addition{{Path: "w.bin", File: n.write("w", data), URL: server.URL + "/w.bin"}}, false)
	if !errcode.Is(err, errcode.Changed) {
		t.Errorf("the addition ended with %v", err)
	}
}

func TestAnAdditionOfAURLOutlastsAHiccup(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	data := bytes.Repeat([]byte{1}, mib)
	var failed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Range") == fmt.Sprintf("bytes=0-%d", mib-1) && !failed.Swap(true) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("ETag", `"one"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}))
	t.Cleanup(server.Close)
	must(n.Add(t.Context(), []node.Addition{{Path: "w.bin", File: n.write("w", data), URL: server.URL + "/w.bin"}}, false))
}

func TestAnAdditionOfAURLStartsOverIfItsServerCannotResume(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	data := bytes.Repeat([]byte{1}, mib)
	var cut atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"one"`)
		w.Header().Set("Content-Length", fmt.Sprint(mib))
		if r.Method == http.MethodGet && !cut.Swap(true) {
			_, _ = w.Write(data[:mib/2])
		} else {
			_, _ = w.Write(data)
		}
	}))
	t.Cleanup(server.Close)
	must(n.Add(t.Context(), []node.Addition{{Path: "w.bin", File: n.write("w", data), URL: server.URL + "/w.bin"}}, false))
}

// found runs `kettle init`, without which a site denies no identifier.
func (s *testSite) found() *testSite {
	s.t.Helper()
	must(s.nodes[0].Init(s.t.Context(), func(string) {}))
	return s
}

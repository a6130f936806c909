package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestARefusalCountsUnderARepositorysFormerName(t *testing.T) {
	t.Parallel()
	var d detour
	s := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}, Identifiers: true}, 1, d.option(t))
	n := s.nodes[0]
	must(n.tryPull(t.Context(), model, "guest"))
	d.set(func(_ http.ResponseWriter, r *http.Request) bool {
		r.URL.Path = strings.Replace(r.URL.Path, renamed, model, 1)
		return false
	})
	must(n.tryPull(t.Context(), renamed, "guest"))
	n.StallCatalog()() // The listings are saved.
	s.hub.SetAccess(model, hub.Private)
	eventually(t, "the token is refused", func() bool {
		_, err := n.tryPull(t.Context(), renamed, "guest")
		return err != nil && !errcode.From(err).Passing()
	})
	if n.Recalls(must(source.ParseTarget(model)), "guest") {
		t.Error("an outage would let the token in by the former name")
	}
}

const renamed = "org/renamed"

// renamedApart returns a site whose first node has pulled a private repository by its former name, and its second by its
// present one. The token has since lost access.
func renamedApart(t *testing.T) *testSite {
	var d detour
	s := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}, Identifiers: true}, 1, d.option(t))
	s.add(func(cfg *node.Config) { cfg.Hub = s.nodes[0].cfg.Hub })
	s.awaitMembers(2)
	d.set(func(_ http.ResponseWriter, r *http.Request) bool {
		r.URL.Path = strings.Replace(r.URL.Path, renamed, model, 1)
		return false
	})
	for i, name := range []string{model, renamed} {
		must(s.nodes[i].tryPull(t.Context(), name, "guest"))
		s.nodes[i].StallCatalog()() // The listing is saved.
	}
	s.hub.SetAccess(model, hub.Private)
	return s
}

func TestARefusalCountsUnderAFormerNameThatAnotherMachineHas(t *testing.T) {
	t.Parallel()
	s := renamedApart(t)
	eventually(t, "the former name is closed to the token", func() bool {
		_, _ = s.nodes[1].tryPull(t.Context(), renamed, "guest")
		return !s.nodes[0].Recalls(must(source.ParseTarget(model)), "guest")
	})
}

func TestAFormerNameThatIsGivenUpClosesNoPublicOne(t *testing.T) {
	t.Parallel()
	const former = "org/former"
	var d detour
	n := startSite(t, hub.Config{Repos: repo(config).Repos, Identifiers: true}, 1, d.option(t)).nodes[0]
	d.set(func(_ http.ResponseWriter, r *http.Request) bool {
		r.URL.Path = strings.Replace(r.URL.Path, former, model, 1)
		return false
	})
	must(n.tryPull(t.Context(), former, ""))
	must(n.tryPull(t.Context(), model, ""))
	n.StallCatalog()() // The listings are saved.
	d.set(func(http.ResponseWriter, *http.Request) bool { return false })
	eventually(t, "the former name is refused", func() bool {
		_, err := n.tryPull(t.Context(), former, "")
		return err != nil && !errcode.From(err).Passing()
	})
	if !n.Recalls(must(source.ParseTarget(model)), "") {
		t.Error("memory no longer offers the repository by its present name")
	}
}

// The outage begins before the hub can be asked about the present name.
func TestAFormerNameThatIsGivenUpJustBeforeAnOutageClosesNoPrivateOne(t *testing.T) {
	t.Parallel()
	const former = "org/former"
	var d detour
	n := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}, Identifiers: true}, 1, d.option(t)).nodes[0]
	d.set(func(_ http.ResponseWriter, r *http.Request) bool {
		r.URL.Path = strings.Replace(r.URL.Path, former, model, 1)
		return false
	})
	must(n.tryPull(t.Context(), former, "guest"))
	must(n.tryPull(t.Context(), model, "guest"))
	n.StallCatalog()() // The listings are saved.
	n.HearRefusal(must(source.ParseTarget(former)), "guest")
	var bug error
	if !n.Recalls(must(source.ParseTarget(model)), "guest") {
		bug = errors.New("memory no longer offers the repository by its present name")
	}
	knownissue.Expect(t, bug)
}

func TestARefusalClosesAFormerNameThatWasPulledLast(t *testing.T) {
	t.Parallel()
	const former = "org/former"
	var d detour
	s := startSite(t, hub.Config{Repos: repo(config).Repos, Identifiers: true}, 1, d.option(t))
	n := s.nodes[0]
	d.set(func(_ http.ResponseWriter, r *http.Request) bool {
		r.URL.Path = strings.Replace(r.URL.Path, former, model, 1)
		return false
	})
	must(n.tryPull(t.Context(), model, ""))
	must(n.tryPull(t.Context(), former, ""))
	n.StallCatalog()() // The listings are saved.
	s.hub.SetAccess(model, hub.Private)
	eventually(t, "the former name is closed too", func() bool {
		_, _ = n.tryPull(t.Context(), model, "")
		return !n.Recalls(must(source.ParseTarget(former)), "")
	})
}

func TestAWholePinOutranksANewerPart(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(config, weights), 2)
	old := s.nodes[0].pull(model, 2).listing
	must(s.hub.Commit(model, hub.DefaultBranch, []hub.File{config, weights, {Path: "README.md", Size: 10, Plain: true}}))
	target, moved := must(source.ParseTarget(model)), old
	eventually(t, "the branch has moved", func() bool {
		moved, _, _ = s.nodes[0].Resolve(t.Context(), target, "", func(string) {})
		return len(moved.Files) == 3
	})
	for _, n := range s.nodes {
		err := n.Fetch(t.Context(), target, moved, moved.Files[1:2], "", func(status.File) {},
			func(source.Entry, storage.Record, string) error { return nil })
		if err != nil {
			t.Fatal(err)
		}
		n.StallCatalog()() // The listing is saved.
		must(n.Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{model}}, inventory.Caller{Operator: true}))
	}
	s.hub.SetAccess(model, hub.Private)
	eventually(t, "the whole release answers for the branch", func() bool {
		got, _, err := s.nodes[1].Resolve(t.Context(), target, "", func(string) {})
		return err == nil && got.Commit == old.Commit
	})
}

func TestAListingThatCannotBeReadIsNoAnswer(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	id := must(n.Add(t.Context(), []node.Addition{{Path: "w", File: n.write("w", []byte("weights"))}}, true))
	n.stop()
	if err := os.RemoveAll(filepath.Join(n.cfg.Data, "kept")); err != nil { // Only the catalog lists it now, as if it had been pulled.
		t.Fatal(err)
	}
	n.start()
	eventually(t, "an unknown identifier gets a final answer", func() bool {
		_, err := n.tryPull(t.Context(), strings.Repeat("a", 64), "")
		return errcode.Is(err, errcode.FileNotFound)
	})
	for _, path := range must(filepath.Glob(filepath.Join(n.cfg.Data, "catalog", "*", "*"))) {
		if err := errors.Join(os.Remove(path), os.Mkdir(path, 0o700)); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, _, err := n.Resolve(ctx, source.Target{ID: id}, "", func(reason string) {
		if strings.HasPrefix(reason, wire.NobodyKnows) {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) && !errcode.Is(err, errcode.Unavailable) {
		t.Errorf("the search ended with %v", err)
	}
}

func TestDownloadsWithoutETagsShareAFullStore(t *testing.T) {
	t.Parallel()
	const size = 64 << 10
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = 32 * size }).nodes[0]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(size))
		w.Write(bytes.Repeat([]byte(r.URL.Path), size/len(r.URL.Path)))
	}))
	t.Cleanup(server.Close)
	var pulls sync.WaitGroup
	for user := range 4 {
		pulls.Go(func() {
			for i := range 30 {
				if _, err := n.tryPull(t.Context(), fmt.Sprintf("%s/%d%02d.bin", server.URL, user, i), ""); errcode.Is(err, errcode.NoSpace) {
					t.Error(err)
				}
			}
		})
	}
	pulls.Wait()
}

func TestAServerThatTakesFewRequestsGivesItsFile(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	data := make([]byte, 24*mib)
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) > 3 { // That is enough to look the file up, to get it, and to see that it has not changed.
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("ETag", `"one"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}))
	t.Cleanup(server.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, bug := n.tryPull(ctx, server.URL+"/w.bin", "")
	knownissue.Expect(t, bug)
}

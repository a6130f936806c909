package node_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// detour is a server before a node's hub.
type detour struct {
	handler atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
}

// set has a handler see each request first. It reports whether it has answered.
func (d *detour) set(handler func(http.ResponseWriter, *http.Request) bool) {
	d.handler.Store(&handler)
}

func (d *detour) option(t *testing.T) func(*node.Config) {
	return func(cfg *node.Config) {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(cfg.Hub)))
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if handler := d.handler.Load(); handler == nil || !(*handler)(w, r) {
				proxy.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(server.Close)
		cfg.Hub = server.URL
	}
}

// startBehind starts a site whose nodes all reach the hub through one detour.
func startBehind(t *testing.T, d *detour, content hub.Config, nodes int) *testSite {
	s := startSite(t, content, 1, d.option(t))
	for range nodes - 1 {
		s.add(func(cfg *node.Config) { cfg.Hub = s.nodes[0].cfg.Hub })
	}
	s.awaitMembers(nodes)
	return s
}

func (n *testNode) fetchAll(l source.Listing, token string) error {
	return n.Fetch(n.site.t.Context(), l.Target(), l, l.Files, token, func(status.File) {},
		func(source.Entry, storage.Record, string) error { return nil })
}

func TestARefusalThatNobodyWaitsForIsRemembered(t *testing.T) {
	t.Parallel()
	var d detour
	n := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}}, 1, d.option(t)).nodes[0]
	target := must(n.tryPull(t.Context(), model, "guest")).listing.Target()
	ctx, giveUp := context.WithCancel(t.Context())
	left := make(chan struct{})
	d.set(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Authorization") == "" {
			return false
		}
		giveUp()
		<-left
		w.WriteHeader(http.StatusUnauthorized)
		return true
	})
	_, _, _ = n.Resolve(ctx, target, "guest", func(string) {})
	close(left)
	eventually(t, "the refusal is recorded", func() bool { return n.Refuses(target, "guest") })
}

func TestARefusedDownloadIsRemembered(t *testing.T) {
	t.Parallel()
	var d detour
	n := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}}, 1, d.option(t)).nodes[0]
	d.set(func(w http.ResponseWriter, r *http.Request) bool {
		refused := strings.Contains(r.URL.Path, "/resolve/")
		if refused {
			w.WriteHeader(http.StatusUnauthorized)
		}
		return refused
	})
	p, err := n.tryPull(t.Context(), model, "guest")
	if !errcode.Is(err, errcode.Denied) {
		t.Fatalf("the pull ended with %v", err)
	}
	eventually(t, "the refusal is recorded", func() bool { return n.Refuses(p.listing.Target(), "guest") })
}

// A caller whose permission has run out is in the same place as one who never had any.
func TestACommitThatIsGoneRenewsOnlyAReadersAccess(t *testing.T) {
	t.Parallel()
	var d detour
	gated := privateRepo(model)
	gated.Access, gated.Tokens, gated.Info = hub.Gated, []string{"guest", "reader", "heir"}, map[string]any{"_id": "1"}
	n := startSite(t, hub.Config{Repos: []hub.Repo{gated}}, 1, d.option(t)).nodes[0]
	listing := must(n.tryPull(t.Context(), model, "guest")).listing
	d.set(func(w http.ResponseWriter, r *http.Request) bool {
		gone := strings.HasSuffix(r.URL.Path, "/revision/"+listing.Commit)
		if gone {
			w.Header().Set("X-Error-Code", "RevisionNotFound")
			w.WriteHeader(http.StatusNotFound)
		}
		return gone
	})
	if err := n.fetchAll(listing, "reader"); err != nil {
		t.Errorf("a forced push ended a reader's pull: %v", err)
	}
	if err := n.fetchAll(listing, "stranger"); !errcode.Is(err, errcode.Denied) {
		t.Errorf("a stranger's pull ended with %v", err)
	}
	listing.Realm = source.RealmOf("an earlier repository of that name")
	if err := n.fetchAll(listing, "heir"); !errcode.Is(err, errcode.Denied) {
		t.Errorf("the pull of the name's next owner ended with %v", err)
	}
}

// A pull that waits to deliver a file joins the lookup that has been renewing its access in the background.
func TestEveryCallerIsToldWhyItsAccessIsNotConfirmed(t *testing.T) {
	t.Parallel()
	var failure atomic.Int32
	n := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}}, 1, front(t, &failure)).nodes[0]
	l := must(n.tryPull(t.Context(), model, "guest")).listing
	failure.Store(http.StatusServiceUnavailable)
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	for _, caller := range []string{"first", "second"} {
		var told atomic.Bool
		callers.Go(func() {
			_ = n.Fetch(ctx, l.Target(), l, l.Files, "unconfirmed", func(f status.File) {
				if strings.Contains(f.Waiting, "503") {
					told.Store(true)
				}
			}, func(source.Entry, storage.Record, string) error { return nil })
		})
		eventually(t, "the "+caller+" caller is told", told.Load)
	}
}

func TestARefusalThatComesAfterMemoryIsHeardInACrowd(t *testing.T) {
	t.Parallel()
	var d detour
	n := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}}, 1, d.option(t)).nodes[0]
	target := must(n.tryPull(t.Context(), model, "guest")).listing.Target()
	n.CrowdWithLookups()
	// The hub refuses each request once memory has answered. On a slow machine one may time out first.
	eventually(t, "a refusal is recorded", func() bool {
		late := make(chan struct{})
		d.set(func(w http.ResponseWriter, _ *http.Request) bool {
			<-late
			w.WriteHeader(http.StatusUnauthorized)
			return true
		})
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, _, _ = n.Resolve(ctx, target, "guest", func(string) {})
		close(late)
		time.Sleep(time.Second)
		return n.Refuses(target, "guest")
	})
}

func TestAnEarlierCommitThatFailsHoldsUpNoPull(t *testing.T) {
	t.Parallel()
	var d detour
	shared := privateRepo(model)
	shared.Tokens = []string{"guest", "colleague"}
	s := startSite(t, hub.Config{Repos: []hub.Repo{shared}}, 1, d.option(t))
	earlier := must(s.nodes[0].tryPull(t.Context(), model, "guest")).listing.Commit
	must(s.hub.Commit(model, hub.DefaultBranch, append(shared.Files, hub.File{Path: "README.md"})))
	d.set(func(w http.ResponseWriter, r *http.Request) bool {
		lost := strings.Contains(r.URL.Path, earlier)
		if lost {
			w.WriteHeader(http.StatusInternalServerError)
		}
		return lost
	})
	if _, err := s.nodes[0].tryPull(t.Context(), model, "colleague"); err != nil {
		t.Error(err)
	}
}

func TestARefusalThatWasSoughtForOthersIsRemembered(t *testing.T) {
	t.Parallel()
	var d detour
	s := startSite(t, repo(config), 1, d.option(t))
	s.add(func(cfg *node.Config) { cfg.Hub = s.nodes[0].cfg.Hub })
	s.awaitMembers(2)
	n, target := s.nodes[0], must(source.ParseTarget(model))
	n.pull(model, 1)
	n.StallCatalog()() // The listing is saved.
	s.hub.SetAccess(model, hub.Private)
	d.set(func(w http.ResponseWriter, r *http.Request) bool { // Only the second opinions get through.
		failed := r.Header.Get("Authorization") != ""
		if failed {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return failed
	})
	ctx, cancel := context.WithCancel(t.Context())
	var pulling sync.WaitGroup
	pulling.Go(func() { _, _, _ = n.Resolve(ctx, target, "stranger", func(string) {}) })
	defer pulling.Wait()
	defer cancel()
	eventually(t, "memory no longer offers it to everyone", func() bool { return !n.Recalls(target, "") })
}

func TestABystandersProxyClosesNothing(t *testing.T) {
	t.Parallel()
	var d detour
	n := startSite(t, repo(config), 1, d.option(t)).nodes[0]
	target := must(source.ParseTarget(model))
	n.pull(model, 1)
	n.StallCatalog()() // The listing is saved.
	d.set(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusForbidden)
		return true
	})
	n.LookUpForOthers(target)
	eventually(t, "the lookup has ended", func() bool { return n.Lookups() == 0 })
	if !n.Recalls(target, "") {
		t.Error("memory no longer offers a public repository")
	}
}

func TestADirectLookupsRefusalCountsThoughTheHubThenFails(t *testing.T) {
	t.Parallel()
	var d detour
	n := startSite(t, repo(config), 1, d.option(t)).nodes[0]
	target := must(source.ParseTarget(model))
	n.pull(model, 1)
	n.StallCatalog()() // The listing is saved.
	var refused atomic.Bool
	d.set(func(w http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, "/revision") && !refused.Swap(true) {
			w.WriteHeader(http.StatusUnauthorized)
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return true
	})
	if _, _, err := n.ResolveAfresh(t.Context(), target, ""); err == nil || errcode.From(err).Passing() || n.Recalls(target, "") {
		t.Errorf("the lookup ended with %v, and memory offers it: %v", err, n.Recalls(target, ""))
	}
}

func TestATokenThatIsDroppedDuringTheCheckOfHistoryCostsNoCopy(t *testing.T) {
	t.Parallel()
	var d detour
	shared := privateRepo(model)
	shared.Tokens = []string{"guest", "dropped"}
	s := startSite(t, hub.Config{Repos: []hub.Repo{shared}}, 1, d.option(t))
	n := s.nodes[0]
	earlier := must(n.tryPull(t.Context(), model, "guest")).listing
	n.StallCatalog()() // The listing is saved.
	must(s.hub.Commit(model, hub.DefaultBranch, append(shared.Files, hub.File{Path: "README.md"})))
	d.set(func(w http.ResponseWriter, r *http.Request) bool {
		refused := strings.Contains(r.URL.Path, earlier.Commit) && r.Header.Get("Authorization") == "Bearer dropped"
		if refused {
			w.Header().Set("X-Error-Code", "RepoNotFound")
			w.WriteHeader(http.StatusNotFound)
		}
		return refused
	})
	_, _, _ = n.Resolve(t.Context(), must(source.ParseTarget(model)), "dropped", func(string) {})
	if must(n.tryPull(t.Context(), model, "guest")).listing.Realm != earlier.Realm {
		t.Error("the repository counts as a new one, so its unchanged files are fetched again")
	}
}

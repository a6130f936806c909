package node_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// fetchUntilItWaits cancels a fetch once that has given a reason to wait which has some words.
func (n *testNode) fetchUntilItWaits(l source.Listing, token, words string) error {
	ctx, cancel := context.WithTimeout(n.site.t.Context(), 2*time.Minute)
	defer cancel()
	return n.Fetch(ctx, l.Target(), l, l.Files, token, func(f status.File) {
		if strings.Contains(f.Waiting, words) {
			cancel()
		}
	}, func(e source.Entry, _ storage.Record, _ string) error { return errors.New("a delivery of " + e.Path) })
}

func TestANameThatChangesHandsBringsNoFilesInAnOutage(t *testing.T) {
	t.Parallel()
	n := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}}, 1).nodes[0]
	must(n.tryPull(t.Context(), model, "guest"))
	heir := privateRepo(model) // It has the same commit.
	heir.Tokens = []string{"heir"}
	other := n.moveTo(heir)
	if _, err := n.tryPull(t.Context(), model, "heir"); !errcode.Is(err, errcode.Denied) {
		t.Fatalf("while the hub was well, the pull ended with %v", err)
	}
	n.StallCatalog()() // The listing is saved.
	must(other.Inject(hub.Fault{Kind: hub.Outage}))
	for range 2 {
		listing, _, err := n.Resolve(t.Context(), must(source.ParseTarget(model)), "heir", func(string) {})
		if err == nil {
			err = n.fetchUntilItWaits(listing, "heir", "the hub has to show")
		}
		if !errors.Is(err, context.Canceled) {
			t.Fatalf("in an outage, the pull of a new repository with the old one's name ended with %v", err)
		}
		n.stop()
		n.start()
	}
}

// forgetServed gives a stopped node the log of access that an earlier build would have left.
func (n *testNode) forgetServed() {
	path := filepath.Join(n.cfg.Data, "access")
	lines := slices.DeleteFunc(bytes.Split(must(os.ReadFile(path)), []byte("\n")), func(line []byte) bool {
		return bytes.HasPrefix(line, []byte("served"))
	})
	if err := os.WriteFile(path, bytes.Join(lines, []byte("\n")), 0o600); err != nil {
		n.site.t.Fatal(err)
	}
}

func TestAnUpgradeGivesAnHeirNoFiles(t *testing.T) {
	t.Parallel()
	var d detour
	owned := privateRepo(model)
	owned.Tokens = []string{"guest", "heir"}
	n := startSite(t, hub.Config{Repos: []hub.Repo{owned}}, 1, d.option(t)).nodes[0]
	must(n.tryPull(t.Context(), model, "guest"))
	d.set(func(w http.ResponseWriter, r *http.Request) bool { // From now on, the repository has only the history.
		lacking := strings.Contains(r.URL.Path, "/resolve/")
		if lacking {
			w.WriteHeader(http.StatusNotFound)
		}
		return lacking
	})
	for range 2 {
		if _, err := n.tryPull(t.Context(), model, "heir"); !errcode.Is(err, errcode.Denied) {
			t.Fatalf("the pull ended with %v", err)
		}
		n.StallCatalog()() // The listing is saved.
		n.stop()
		n.forgetServed()
		n.start()
	}
}

func TestWhatTheHubHasServedToATokenIsItsInAnOutage(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"after a restart", "after an upgrade"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			owned := privateRepo(model)
			owned.Tokens = []string{"guest", "reader"}
			owned.Files = append(owned.Files, hub.File{Path: "other.bin", Size: 2 * mib})
			s := startSite(t, hub.Config{Repos: []hub.Repo{owned}}, 3)
			first := map[string]string{"after a restart": "guest", "after an upgrade": "reader"}[way]
			listing := must(s.nodes[0].tryPull(t.Context(), model, first)).listing
			for i, n := range s.nodes[:2] { // No one node knows of both files.
				err := n.Fetch(t.Context(), listing.Target(), listing, listing.Files[i:i+1], "reader", func(status.File) {},
					func(source.Entry, storage.Record, string) error { return nil })
				if err != nil {
					t.Fatal(err)
				}
				n.StallCatalog()() // The listing is saved.
			}
			must(s.hub.Inject(hub.Fault{Kind: hub.Outage}))
			for _, n := range s.nodes {
				n.stop()
			}
			for _, n := range s.nodes {
				if way == "after an upgrade" {
					n.forgetServed()
				}
				n.start()
			}
			if _, err := s.nodes[2].tryPull(t.Context(), model+"@"+listing.Commit, "reader"); err != nil {
				t.Error(err)
			}
		})
	}
}

package node_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestANameThatChangesHandsBringsNoFilesThoughNobodyRemembersItsHistory(t *testing.T) {
	t.Parallel()
	heir := privateRepo(model)
	n := startSite(t, hub.Config{Repos: []hub.Repo{heir}}, 1).nodes[0]
	must(n.tryPull(t.Context(), model, "guest"))
	n.stop()
	if err := os.RemoveAll(filepath.Join(n.cfg.Data, "catalog")); err != nil {
		t.Fatal(err)
	}
	n.start()
	heir.Tokens, heir.Files = []string{"heir"}, append(slices.Clone(heir.Files), hub.File{Path: "other"})
	n.moveTo(heir)
	if _, err := n.tryPull(t.Context(), model, "heir"); !errcode.Is(err, errcode.Denied) {
		t.Errorf("the new repository's pull ended with %v", err)
	}
}

func TestAFormerNameThatIsGivenUpClosesNoPublicOne(t *testing.T) {
	t.Parallel()
	const former = "org/former"
	for _, order := range [][]string{{former, model}, {model, former}} {
		t.Run("pulled last: "+order[1], func(t *testing.T) {
			t.Parallel()
			var d detour
			n := startSite(t, hub.Config{Repos: repo(config).Repos, Identifiers: true}, 1, d.option(t)).nodes[0]
			d.set(func(_ http.ResponseWriter, r *http.Request) bool {
				r.URL.Path = strings.Replace(r.URL.Path, former, model, 1)
				return false
			})
			for _, name := range order {
				must(n.tryPull(t.Context(), name, ""))
			}
			n.StallCatalog()() // The listings are saved.
			d.set(func(http.ResponseWriter, *http.Request) bool { return false })
			eventually(t, "the former name is refused", func() bool {
				_, err := n.tryPull(t.Context(), former, "")
				return err != nil && !errcode.From(err).Passing()
			})
			if !n.Recalls(must(source.ParseTarget(model)), "") {
				t.Error("memory no longer offers the repository by its present name")
			}
		})
	}
}

func TestBeingFirstToListAFileIsNotOwningIt(t *testing.T) {
	t.Parallel()
	var d detour
	owned, bait := privateRepo(model), privateRepo("thief/bait")
	owned.Files[0].Content, bait.Files[0].Content, bait.Tokens = "secret", "secret", []string{"thief"}
	n := startSite(t, hub.Config{Repos: []hub.Repo{owned, bait}}, 1, d.option(t)).nodes[0]
	d.withhold(bait.Name)
	listing, _, err := n.Resolve(t.Context(), must(source.ParseTarget(bait.Name)), "thief", func(string) {})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err = n.Fetch(ctx, listing.Target(), must(listing, err), listing.Files, "thief", func(f status.File) {
		if f.Waiting != "" {
			cancel()
		}
	}, func(source.Entry, storage.Record, string) error { return nil })
	if err == nil {
		t.Fatal("a file that nobody serves was delivered")
	}
	must(n.tryPull(t.Context(), model, "guest"))
	if _, err := n.tryPull(t.Context(), bait.Name, "thief"); !errcode.Is(err, errcode.Denied) {
		t.Errorf("once its owner had pulled it, the pull ended with %v", err)
	}
}

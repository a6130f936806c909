package node_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestADigestThatIsOnlyListedPrivatelyDoesNotStopAnAddition(t *testing.T) {
	t.Parallel()
	file := hub.File{Path: "model.bin", Size: mib, Content: "the same"}
	bait := privateRepo("other/bait")
	bait.Info = map[string]any{"_id": "bait"} // With none, the lookup itself would ask for a byte.
	bait.Files = []hub.File{{Path: "listed.bin", Size: file.Size, Content: file.Content}}
	content := repo(file) // Anyone may have the file from the hub.
	content.Repos = append(content.Repos, bait)
	var d detour
	s := startSite(t, content, 1, d.option(t))
	n := s.nodes[0]
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	d.set(func(w http.ResponseWriter, r *http.Request) bool { // The bait's owner leaves when the node asks for the bytes.
		download := strings.Contains(r.URL.Path, "/resolve/")
		if download {
			giveUp()
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return download
	})
	if p, err := n.tryPull(ctx, bait.Name, "guest"); !errors.Is(err, context.Canceled) || len(p.listing.Files) != 1 {
		t.Fatalf("the pull of a repository that only lists the file found %d files, and ended with %v", len(p.listing.Files), err)
	}
	s.wantOriginBytes(0)
	misplaced := s.addition(file.Path, false)
	misplaced.Path = "../no/place"
	if _, err := n.Add(t.Context(), []node.Addition{s.addition(file.Path, false), misplaced}, true); err == nil {
		t.Fatal("an addition with a bad path has succeeded")
	}
	id := must(n.Add(t.Context(), []node.Addition{s.addition(file.Path, false)}, false))
	n.pull(id.String(), 1)
}

// In an outage the pull would wait for the hub without end, so the test asks what memory would offer it.
func TestA404ToOneTokenLeavesAPublicRepositoryInMemory(t *testing.T) {
	t.Parallel()
	var d detour
	n := startSite(t, repo(hub.File{Path: "model.bin", Size: mib}), 1, d.option(t)).nodes[0]
	target := must(source.ParseTarget(model))
	n.pull(model, 1)
	n.StallCatalog()() // The listing is saved.
	if !n.Recalls(target, "") {
		t.Fatal("the node does not remember the repository")
	}
	d.set(func(w http.ResponseWriter, r *http.Request) bool {
		hidden := r.Header.Get("Authorization") != ""
		if hidden {
			w.Header().Set("X-Error-Code", "RepoNotFound")
			w.WriteHeader(http.StatusNotFound)
		}
		return hidden
	})
	if _, err := n.tryPull(t.Context(), model, "stranger"); !errcode.Is(err, errcode.RepoNotFound) {
		t.Fatalf("the refusal came as %v", err)
	}
	if !n.Recalls(target, "") {
		t.Error("after a 404 to one token, memory no longer offers a public repository to callers without a token")
	}

	for _, status := range []int{http.StatusServiceUnavailable, http.StatusNotFound} { // what a caller with no token gets
		d.set(func(http.ResponseWriter, *http.Request) bool { return false })
		n.pull(model, 1)
		d.set(func(w http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get("Authorization") != "" {
				w.WriteHeader(http.StatusNotFound)
			} else {
				w.WriteHeader(status)
			}
			return true
		})
		if _, err := n.tryPull(t.Context(), model, "stranger"); !errcode.Is(err, errcode.RepoNotFound) ||
			n.Recalls(target, "") || n.Recalls(target, "stranger") {
			t.Errorf("with %d for no token, the pull ended with %v, and memory offers it: %v", status, err, n.Recalls(target, ""))
		}
	}
}

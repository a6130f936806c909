package node_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestAPublicIdentifierOutlastsASquashIfTheBranchStillHasItsFiles(t *testing.T) {
	t.Parallel()
	n, old, now := pullAndSquash(t)
	must(n.Init(t.Context(), func(string) {}))
	if got, err := n.tryPull(t.Context(), old.ids["kept.json"].String(), ""); err != nil || got.listing.Commit != now || got.sums["kept.json"] != old.sums["kept.json"] {
		t.Errorf("the file that is still there gave %+v, %v", got, err)
	}
	if _, err := n.tryPull(t.Context(), old.ids["dropped.json"].String(), ""); !errcode.Is(err, errcode.RevisionNotFound) && !errcode.Is(err, errcode.FileNotFound) {
		t.Errorf("the file that has gone gave %v", err)
	}
}

func TestASquashedIdentifierCanBeResolvedTwiceAtOnce(t *testing.T) {
	t.Parallel()
	n, old, _ := pullAndSquash(t)
	resolve := func() {
		if _, _, err := n.Resolve(t.Context(), source.Target{ID: old.ids["kept.json"]}, "", func(string) {}); err != nil {
			t.Error(err)
		}
	}
	var others sync.WaitGroup
	for i := range 8 {
		others.Go(func() {
			time.Sleep(time.Duration(i*i) * 10 * time.Millisecond)
			resolve()
		})
	}
	others.Wait()
	resolve()
	resolve()
}

func TestASquashedReleaseCanBeResolvedAgain(t *testing.T) {
	t.Parallel()
	var d detour
	files := []hub.File{{Path: "a.json", Size: 100, Plain: true}, {Path: "sub/b.bin", Size: 200}, {Path: "empty"}}
	s := startSite(t, repo(files...), 1, d.option(t))
	n := s.nodes[0]
	old := n.pull(model, len(files))
	n.StallCatalog()() // The listing is saved.
	release := must(n.Recalled(old.listing.Target()).ReleaseID())
	must(s.hub.Commit(model, hub.DefaultBranch, append(files, hub.File{Path: "new.json", Size: 9})))
	d.dropCommit(old.listing.Commit)
	for range 3 {
		if l, _, err := n.Resolve(t.Context(), source.Target{ID: release}, "", func(string) {}); err != nil || len(l.Files) != len(files) {
			t.Fatalf("got %+v, %v", l.Files, err)
		}
		time.Sleep(300 * time.Millisecond) // The coordinator keeps an answer for a moment.
	}
}

// pullAndSquash returns a node, its pull, and the commit that has replaced that pull's on the hub.
func pullAndSquash(t *testing.T) (*testNode, pulled, string) {
	var d detour
	kept, dropped := hub.File{Path: "kept.json", Size: 100}, hub.File{Path: "dropped.json", Size: 200}
	s := startSite(t, repo(kept, dropped), 1, d.option(t))
	n := s.nodes[0]
	old := n.pull(model, 2)
	now := must(s.hub.Commit(model, hub.DefaultBranch, []hub.File{kept})).Commit
	d.set(func(w http.ResponseWriter, r *http.Request) bool {
		gone := strings.Contains(r.URL.Path, old.listing.Commit)
		if gone {
			w.Header().Set("X-Error-Code", "RevisionNotFound")
			w.WriteHeader(http.StatusNotFound)
		}
		return gone
	})
	return n, old, now
}

package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestAPublicIdentifierOutlastsASquashIfTheBranchStillHasItsFiles(t *testing.T) {
	t.Parallel()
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
	if got, err := n.tryPull(t.Context(), old.ids[kept.Path].String(), ""); err != nil || got.listing.Commit != now || got.sums[kept.Path] != old.sums[kept.Path] {
		t.Errorf("the file that is still there gave %+v, %v", got, err)
	}
	if _, err := n.tryPull(t.Context(), old.ids[dropped.Path].String(), ""); !errcode.Is(err, errcode.RevisionNotFound) && !errcode.Is(err, errcode.FileNotFound) {
		t.Errorf("the file that has gone gave %v", err)
	}
}

package node_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// dropCommit has a hub say that it no longer has a commit, except while its branch is being listed.
func (d *detour) dropCommit(commit string) {
	d.set(func(w http.ResponseWriter, r *http.Request) bool {
		gone := strings.Contains(r.URL.Path, commit) && !strings.Contains(r.URL.Path, "/tree/")
		if gone {
			w.Header().Set("X-Error-Code", "RevisionNotFound")
			w.WriteHeader(http.StatusNotFound)
		}
		return gone
	})
}

func TestAnAdditionWithAPrivateFileIsForThatRepositorysReaders(t *testing.T) {
	t.Parallel()
	for _, identifiers := range []bool{true, false} {
		var d detour
		owned := privateRepo(model)
		owned.Tokens = []string{"guest", "colleague", "newcomer"}
		s := startSite(t, hub.Config{Repos: []hub.Repo{owned}, Identifiers: identifiers}, 1, d.option(t))
		n := s.nodes[0]
		base := must(n.tryPull(t.Context(), model, "guest")).listing
		frozen, _ := s.content("model.bin")
		id := must(n.Add(t.Context(), []node.Addition{
			{Path: "frozen", File: n.write("frozen", frozen)}, {Path: "tuned", File: n.write("tuned", []byte("tuned"))},
		}, true)).String()
		if _, err := n.tryPull(t.Context(), id, "colleague"); err != nil {
			t.Errorf("with identifiers %v, a reader's pull ended with %v", identifiers, err)
		}
		if _, err := n.tryPull(t.Context(), id, "stranger"); err == nil || strings.Contains(err.Error(), model) {
			t.Errorf("a stranger's pull ended with %v", err)
		}
		d.dropCommit(base.Commit)
		n.stop() // The site forgets the hub's last answer.
		n.start()
		if _, err := n.tryPull(t.Context(), id, "newcomer"); (err == nil) != identifiers {
			t.Errorf("with identifiers %v, the pull of a token that came after the squash ended with %v", identifiers, err)
		}
		for range 2 {
			if _, err := n.tryPull(t.Context(), id, "guest"); err != nil {
				t.Errorf("after a squash: %v", err)
			}
		}
	}
}

func TestAReaderOfAnAdditionIsRememberedForAnOutage(t *testing.T) {
	t.Parallel()
	owned := privateRepo(model)
	owned.Tokens = []string{"guest", "colleague"}
	s := startSite(t, hub.Config{Repos: []hub.Repo{owned}, Identifiers: true}, 1)
	n := s.nodes[0]
	base := must(n.tryPull(t.Context(), model, "guest")).listing
	frozen, _ := s.content("model.bin")
	id := must(n.Add(t.Context(), []node.Addition{
		{Path: "frozen", File: n.write("frozen", frozen)}, {Path: "tuned", File: n.write("tuned", []byte("tuned"))},
	}, true))
	must(n.tryPull(t.Context(), id.String(), "colleague"))
	n.StallCatalog()() // The listing is saved.
	must(s.hub.Inject(hub.Fault{Kind: hub.Outage}))
	if p, err := n.tryPull(t.Context(), id.String(), "colleague"); err != nil || !n.Recalls(base.Target(), "colleague") {
		t.Errorf("in an outage the reader got %d files: %v", len(p.sums), err)
	}
}

func TestAnAdditionIsForTheReadersOfEitherSourceOfItsFile(t *testing.T) {
	t.Parallel()
	base, other := privateRepo(model), privateRepo("org/other")
	base.Files[0].Content, other.Files[0].Content, other.Tokens = "frozen", "frozen", []string{"other"}
	s := startSite(t, hub.Config{Repos: []hub.Repo{base, other}}, 1)
	n := s.nodes[0]
	must(n.tryPull(t.Context(), base.Name, "guest"))
	must(n.tryPull(t.Context(), other.Name, "other"))
	frozen, _ := s.content("model.bin")
	id := must(n.Add(t.Context(), []node.Addition{
		{Path: "frozen", File: n.write("frozen", frozen)}, {Path: "tuned", File: n.write("tuned", []byte("tuned"))},
	}, true)).String()
	for _, token := range []string{"guest", "other"} {
		if _, err := n.tryPull(t.Context(), id, token); err != nil {
			t.Errorf("%s: %v", token, err)
		}
	}
}

func TestARestrictedAdditionHidesNoPublicRelease(t *testing.T) {
	t.Parallel()
	base := privateRepo("org/base")
	base.Files[0].Content = "frozen"
	public := hub.Repo{Name: model, Files: base.Files}
	s := startSite(t, hub.Config{Repos: []hub.Repo{base, public}, Identifiers: true}, 2)
	must(s.nodes[1].tryPull(t.Context(), model, ""))
	s.nodes[1].StallCatalog()() // The listing is saved.
	n := s.nodes[0]
	must(n.tryPull(t.Context(), base.Name, "guest"))
	frozen, _ := s.content("model.bin")
	id := must(n.Add(t.Context(), []node.Addition{{Path: "model.bin", File: n.write("frozen", frozen)}}, true))
	must(s.hub.Inject(hub.Fault{Kind: hub.Outage}))
	eventually(t, "the public release is pulled", func() bool { // On a busy machine, a search may miss a node's reply.
		ctx, cancel := context.WithTimeout(t.Context(), patience/3)
		defer cancel()
		_, err := s.nodes[1].tryPull(ctx, id.String(), "")
		return err == nil
	})
}

func TestASquashDuringAComparisonIsNoLossOfAccess(t *testing.T) {
	t.Parallel()
	var d detour
	base, tuned := privateRepo("org/base"), privateRepo(model)
	base.Files[0].Content, tuned.Files[0].Content, base.Tokens = "frozen", "frozen", []string{"owner"}
	n := startSite(t, hub.Config{Repos: []hub.Repo{base, tuned}, Identifiers: true}, 1, d.option(t)).nodes[0]
	must(n.tryPull(t.Context(), base.Name, "owner"))
	listing, _, err := n.Resolve(t.Context(), must(source.ParseTarget(model)), "guest", func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	d.dropCommit("/resolve/" + listing.Commit)
	if err := n.fetchAll(listing, "guest"); !errcode.Is(err, errcode.RevisionNotFound) {
		t.Errorf("the pull ended with %v", err)
	}
}

func TestANewReaderGetsAnAdditionWithoutIdentifiers(t *testing.T) {
	t.Parallel()
	owned := privateRepo(model)
	owned.Tokens = []string{"guest", "colleague"}
	s := startSite(t, hub.Config{Repos: []hub.Repo{owned}}, 1)
	n := s.nodes[0]
	must(n.tryPull(t.Context(), model, "guest"))
	frozen, _ := s.content("model.bin")
	id := must(n.Add(t.Context(), []node.Addition{
		{Path: "frozen", File: n.write("frozen", frozen)}, {Path: "tuned", File: n.write("tuned", []byte("tuned"))},
	}, true))
	if _, err := n.tryPull(t.Context(), id.String(), "colleague"); err != nil {
		t.Error(err)
	}
}

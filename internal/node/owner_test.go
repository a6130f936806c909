package node_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// moveTo restarts a node with a hub on which one repository lists the files of the site's model, and serves none.
func (n *testNode) moveTo(r hub.Repo) *hub.Hub {
	other := must(hub.Start(hub.Config{Sites: []hub.Site{{Name: siteName}}, Repos: []hub.Repo{r}}))
	n.site.t.Cleanup(other.Close)
	must(other.Inject(hub.Fault{Kind: hub.RemoveFile, Path: r.Files[0].Path}))
	n.stop()
	n.cfg.Hub = other.URL(siteName)
	n.start()
	return other
}

func TestANameThatChangesHandsBringsNoFiles(t *testing.T) {
	t.Parallel()
	files := []hub.File{{Path: "model.bin", Size: mib, Content: "secret"}}
	identified := func(id string) map[string]any { return map[string]any{"_id": id} }
	for name, c := range map[string]struct {
		info map[string]any
		heir hub.Repo
	}{
		"to a private repository":     {identified("1"), hub.Repo{Info: identified("2"), Access: hub.Private, Tokens: []string{"heir"}}},
		"to a public one":             {},
		"to one with another history": {nil, hub.Repo{Access: hub.Private, Tokens: []string{"heir"}, Files: []hub.File{{Path: "other"}}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			owned := hub.Repo{Name: model, Files: files, Info: c.info, Access: hub.Private, Tokens: []string{"owner"}}
			n := startSite(t, hub.Config{Repos: []hub.Repo{owned}}, 1).nodes[0]
			must(n.tryPull(t.Context(), model, "owner"))
			c.heir.Name, c.heir.Files = model, slices.Concat(files, c.heir.Files)
			other := n.moveTo(c.heir)
			if _, err := n.tryPull(t.Context(), model, "heir"); !errcode.Is(err, errcode.Denied) {
				t.Errorf("the new repository's pull ended with %v", err)
			}
			n.StallCatalog()() // The listing is saved.
			must(other.Inject(hub.Fault{Kind: hub.Outage}))
			n.outageKeepsOut(model, "heir")
		})
	}
}

func TestClosingARepositoryCostsNoCopy(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(hub.File{Path: "model.bin", Size: mib}), 1)
	n := s.nodes[0]
	public := n.pull(model, 1).listing
	s.hub.SetAccess(model, hub.Gated, "guest")
	must(n.tryPull(t.Context(), model, "guest"))
	n.StallCatalog()() // The private listing is saved.
	err := n.Fetch(t.Context(), public.Target(), public, public.Files, "guest", func(status.File) {},
		func(source.Entry, storage.Record, string) error { return nil })
	if err != nil {
		t.Error(err)
	}
	if sent := s.hub.Sent(siteName); sent > mib+1 { // The check of a gated repository may read a byte.
		t.Errorf("the origin sent %d bytes", sent)
	}
}

func TestWithoutIdentifiersARepositoryIsKnownByItsHistory(t *testing.T) {
	t.Parallel()
	weights := hub.File{Path: "model.bin", Size: mib, Content: "secret"}
	owned := hub.Repo{Name: model, Files: []hub.File{weights}, Access: hub.Private, Tokens: []string{"owner", "colleague"}}
	s := startSite(t, hub.Config{Repos: []hub.Repo{owned}}, 3)
	must(s.nodes[0].tryPull(t.Context(), model, "owner"))
	must(s.hub.Commit(model, hub.DefaultBranch, []hub.File{weights, {Path: "README.md"}}))
	must(s.nodes[1].tryPull(t.Context(), model, "colleague"))
	s.wantOriginBytes(mib + 2) // Each token has read one byte.
	s.nodes[1].StallCatalog()()

	heir := hub.Repo{Name: strings.ToUpper(model), Files: []hub.File{weights, {Path: "other"}}, Access: hub.Private, Tokens: []string{"heir"}}
	other := must(hub.Start(hub.Config{Sites: []hub.Site{{Name: siteName}}, Repos: []hub.Repo{heir}}))
	t.Cleanup(other.Close)
	must(other.Inject(hub.Fault{Kind: hub.RemoveFile, Path: weights.Path}))
	for _, n := range s.nodes {
		n.stop()
		n.cfg.Hub = other.URL(siteName)
		n.start()
	}
	s.awaitMembers(3)
	for _, n := range slices.Backward(s.nodes) { // The last has never heard of the name.
		if _, err := n.tryPull(t.Context(), heir.Name, "heir"); !errcode.Is(err, errcode.Denied) {
			t.Errorf("the new repository's pull ended with %v", err)
		}
	}
}

// The hub's resolver gives no identifier, and may answer from a pointer in git for a file that the repository lacks.
func TestANameThatChangesHandsBringsNoFilesWithoutTheAPI(t *testing.T) {
	t.Parallel()
	owned, heir := privateRepo(model), privateRepo(model) // They have the same commit.
	owned.Info = map[string]any{"_id": "1"}
	heir.Info, heir.Tokens = map[string]any{"_id": "2"}, []string{"heir"}
	n := startSite(t, hub.Config{Repos: []hub.Repo{owned}}, 1).nodes[0]
	list := func(token string) source.Listing {
		listing, _, err := n.ResolveFile(t.Context(), must(source.ParseTarget(model)), "model.bin", token)
		return must(listing, err)
	}
	if err := n.fetchAll(list("guest"), "guest"); err != nil {
		t.Fatal(err)
	}
	other := must(hub.Start(hub.Config{Sites: []hub.Site{{Name: siteName}}, Repos: []hub.Repo{heir}}))
	t.Cleanup(other.Close)
	n.stop()
	n.cfg.Hub = other.URL(siteName)
	n.start()
	listing := list("heir")
	must(other.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "model.bin"}))
	if err := n.fetchAll(listing, "heir"); !errcode.Is(err, errcode.Denied) {
		t.Errorf("the pull of a new repository that serves no byte of the file ended with %v", err)
	}
}

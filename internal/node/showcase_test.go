package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestACommitWithOnlyACardLetsNobodyThroughAGate(t *testing.T) {
	t.Parallel()
	var d detour
	gated := privateRepo(model)
	weights := gated.Files
	gated.Access, gated.Tokens = hub.Gated, []string{"guest", "reader"}
	gated.Files = []hub.File{
		{Path: "README.md", Size: 90, Plain: true}, {Path: ".gitattributes", Size: 9, Plain: true}, {Path: "banner.png", Size: 900, Plain: true},
	}
	s := startSite(t, hub.Config{Repos: []hub.Repo{gated}, Identifiers: true}, 1, d.option(t))
	n := s.nodes[0]
	must(s.hub.Commit(model, "4bpw", weights))
	openCard := func(gone ...string) {
		d.set(func(w http.ResponseWriter, r *http.Request) bool {
			if strings.Contains(r.URL.Path, "/resolve") && !strings.HasSuffix(r.URL.Path, "model.bin") {
				r.Header.Set("Authorization", "Bearer guest")
			}
			for _, revision := range gone {
				r.URL.Path = strings.Replace(r.URL.Path, "/revision/"+revision, "/revision/gone", 1)
			}
			return false
		})
	}
	openCard()
	listing := must(n.tryPull(t.Context(), model+"@4bpw", "guest")).listing
	if _, err := n.tryPull(t.Context(), model+"@4bpw", "refused"); !errcode.Is(err, errcode.Denied) {
		t.Fatalf("the gate gave %v", err)
	}
	branch := must(source.ParseTarget(model + "@4bpw"))
	eventually(t, "both answers are recorded", func() bool { return n.Refuses(branch, "refused") && n.Recalls(branch, "guest") })
	for _, token := range []string{"", "stranger", "refused", "guest"} {
		must(n.tryPull(t.Context(), model, token))
		if recalled := n.Recalls(branch, token); recalled != (token == "guest") {
			t.Errorf("after %q has pulled the card, memory offers it the weights: %t", token, recalled)
		}
	}
	if !n.Refuses(branch, "refused") {
		t.Error("the card has taken a refusal back")
	}

	must(s.hub.Commit(model, "4bpw", weights))
	openCard(listing.Commit)
	if err := n.fetchAll(listing, "reader"); err != nil {
		t.Errorf("a forced push ended a reader's pull: %v", err)
	}
	if err := n.fetchAll(listing, "stranger"); !errcode.Is(err, errcode.Denied) {
		t.Errorf("after a forced push, a stranger's pull ended with %v", err)
	}
	openCard(listing.Commit, "4bpw")
	if err := n.fetchAll(listing, "outsider"); !errcode.Is(err, errcode.Denied) {
		t.Errorf("with only the card left, a stranger's pull ended with %v", err)
	}
}

func TestASquashedRepositoryStillLendsItsFiles(t *testing.T) {
	t.Parallel()
	var d detour
	base, tuned := privateRepo("org/base"), privateRepo(model)
	base.Files[0].Content, tuned.Files[0].Content = "frozen", "frozen"
	s := startSite(t, hub.Config{Repos: []hub.Repo{base, tuned}, Identifiers: true}, 1, d.option(t))
	n := s.nodes[0]
	old := must(n.tryPull(t.Context(), base.Name, "guest")).listing
	n.StallCatalog()() // The listing is saved.
	n.stop()
	must(s.hub.Commit(base.Name, hub.DefaultBranch, base.Files))
	d.dropCommit(old.Commit)
	n.start()
	must(n.tryPull(t.Context(), model, "guest"))
	if sent := s.hub.Sent(siteName); sent > mib*13/10 {
		t.Errorf("the hub has sent %d bytes of %d", sent, mib)
	}
}

func TestPicturesThatTheHubGuardsTakeARefusalBack(t *testing.T) {
	t.Parallel()
	for _, access := range []hub.Access{hub.Private, hub.Gated} {
		pictures := hub.Repo{Name: model, Access: access, Files: []hub.File{{Path: "a.jpg", Size: 900}}}
		s := startSite(t, hub.Config{Repos: []hub.Repo{pictures}, Identifiers: true}, 1)
		n, target := s.nodes[0], must(source.ParseTarget(model))
		if _, err := n.tryPull(t.Context(), model, "guest"); err == nil {
			t.Fatal("the hub let a stranger in")
		}
		eventually(t, "the refusal is recorded", func() bool { return n.Refuses(target, "guest") })
		s.hub.SetAccess(model, access, "guest")
		eventually(t, "memory would serve the new reader", func() bool {
			_, err := n.tryPull(t.Context(), model, "guest")
			return err == nil && n.Recalls(target, "guest")
		})
	}
}

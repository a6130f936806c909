package node_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// gatedSite has a gated repository with a card and a picture on its default branch, which the hub serves to any login, and weights on another.
type gatedSite struct {
	*testSite
	detour  detour
	cards   []hub.File
	weights []hub.File
	branch  source.Target
}

func startGated(t *testing.T, nodes int) *gatedSite {
	gated := privateRepo(model)
	g := &gatedSite{weights: gated.Files, branch: must(source.ParseTarget(model + "@4bpw"))}
	g.cards = []hub.File{{Path: "README.md", Size: 90, Plain: true}, {Path: "banner.png", Size: 900, Plain: true}}
	gated.Access, gated.Tokens, gated.Files = hub.Gated, []string{"guest", "reader"}, g.cards
	g.testSite = startBehind(t, &g.detour, hub.Config{Repos: []hub.Repo{gated}, Identifiers: true}, nodes)
	must(g.hub.Commit(model, g.branch.Revision, g.weights))
	g.serveWithout()
	return g
}

// serveWithout has the hub deny that it has some revisions.
func (g *gatedSite) serveWithout(gone ...string) {
	g.detour.set(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, "/resolve") && !strings.HasSuffix(r.URL.Path, "model.bin") && r.Header.Get("Authorization") != "" {
			r.Header.Set("Authorization", "Bearer guest")
		}
		for _, revision := range gone {
			r.URL.Path = strings.Replace(r.URL.Path, "/revision/"+revision, "/revision/gone", 1)
		}
		return false
	})
}

func TestPicturesThatAnyLoginGetsConfirmNoAccessAfterAForcedPush(t *testing.T) {
	t.Parallel()
	g := startGated(t, 1)
	n := g.nodes[0]
	listing := must(n.tryPull(t.Context(), model+"@4bpw", "guest")).listing
	g.serveWithout(listing.Commit, g.branch.Revision)
	if err := n.fetchAll(listing, "stranger"); !errcode.Is(err, errcode.Denied) {
		t.Errorf("a stranger's pull ended with %v", err)
	}
	if err := n.fetchAll(listing, "reader"); err != nil {
		t.Errorf("a reader's pull ended with %v", err)
	}
}

func TestAReaderKeepsADroppedCommitThoughOnlyACardIsLeft(t *testing.T) {
	t.Parallel()
	g := startGated(t, 1)
	n := g.nodes[0]
	must(g.hub.Commit(model, hub.DefaultBranch, g.cards[:1]))
	commit := must(g.hub.Commit(model, g.branch.Revision, g.weights)).Commit
	listing := must(n.tryPull(t.Context(), model+"@"+commit, "guest")).listing
	g.serveWithout(commit)
	if err := n.fetchAll(listing, "reader"); err != nil {
		t.Error(err)
	}
}

func TestCardsOverruleNoRefusalThatANodeHasMissed(t *testing.T) {
	t.Parallel()
	g := startGated(t, 1)
	n := g.nodes[0]
	must(n.tryPull(t.Context(), model+"@4bpw", "reader"))
	g.hub.SetAccess(model, hub.Gated, "guest")
	refused := time.Now() // Another node may have heard that now.
	for _, files := range [][]hub.File{g.cards, g.cards[:1]} {
		commit := must(g.hub.Commit(model, hub.DefaultBranch, files)).Commit
		must(n.tryPull(t.Context(), model+"@"+commit, "reader"))
		since := time.Since(refused)
		if word := n.LastWord(g.branch, "reader"); word.Age < since {
			t.Errorf("after a pull of %d cards, it reports a later word on the reader: %+v", len(files), word)
		}
		eventually(t, "memory would serve those cards", func() bool { return n.Recalls(source.Target{Repo: model, Revision: commit}, "reader") })
	}
}

func TestCardsTakeNoRoomFromAGrant(t *testing.T) {
	t.Parallel()
	g := startGated(t, 1)
	n := g.nodes[0]
	must(n.tryPull(t.Context(), model+"@4bpw", "reader"))
	for i := range access.MaxGrants {
		commit := must(g.hub.Commit(model, hub.DefaultBranch, []hub.File{{Path: fmt.Sprint(i, ".md"), Size: 9, Plain: true}})).Commit
		if _, _, err := n.Resolve(t.Context(), source.Target{Repo: model, Revision: commit}, "reader", func(string) {}); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "memory would serve the weights", func() bool { return n.Recalls(g.branch, "reader") })
}

func TestARememberedCardConfirmsNoAccessForAnotherCaller(t *testing.T) {
	t.Parallel()
	g := startGated(t, 1)
	n := g.nodes[0]
	main := must(source.ParseTarget(model))
	must(n.tryPull(t.Context(), model, "stranger"))
	must(n.tryPull(t.Context(), model, "reader"))
	eventually(t, "the cards are remembered", func() bool { return n.Recalls(main, "stranger") })
	g.detour.set(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusBadGateway)
		return true
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	eventually(t, "memory stands in for the hub", func() bool {
		l, remembered, err := n.Resolve(ctx, main, "stranger", func(string) {})
		if err != nil || !l.MayBeOpen() {
			t.Fatalf("the stranger got %+v, %v", l, err)
		}
		return remembered
	})
}

func TestPicturesLastThroughAnOutageThoughTheirReaderWasOnceRefused(t *testing.T) {
	t.Parallel()
	g := startGated(t, 2)
	n, other := g.nodes[0], g.nodes[1]
	g.detour.set(func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/auth-check") {
			http.NotFound(w, r)
		}
		return strings.HasSuffix(r.URL.Path, "/auth-check")
	})
	resolve := func(n *testNode, target source.Target, token string, patience time.Duration) (remembered bool, err error) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, remembered, err = n.Resolve(ctx, target, token, func(string) {})
		return remembered, err
	}
	refuse := func(token, revision string) {
		t.Helper()
		if _, err := resolve(n, source.Target{Repo: model, Revision: revision}, token, time.Minute); !errcode.Is(err, errcode.Denied) {
			t.Fatalf("%s got %v", token, err)
		}
	}
	main := must(source.ParseTarget(model))
	g.hub.SetAccess(model, hub.Gated, "revoked")
	must(n.tryPull(t.Context(), model+"@4bpw", "revoked"))
	must(other.tryPull(t.Context(), model, "revoked"))
	refuse("reader", g.branch.Revision)
	g.hub.SetAccess(model, hub.Gated, "reader", "guest")
	refuse("revoked", must(g.hub.Commit(model, "next", g.weights)).Commit)
	time.Sleep(time.Second) // The order of two words is known only to within a search's time.
	must(other.tryPull(t.Context(), model, "reader"))
	must(other.tryPull(t.Context(), model, "guest"))
	eventually(t, "memory would serve a token that was never refused", func() bool { return other.Recalls(main, "guest") })
	g.detour.set(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusBadGateway)
		return true
	})
	eventually(t, "memory stands in for the hub", func() bool {
		remembered, err := resolve(n, main, "guest", 30*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		return remembered
	})
	if word := other.LastWord(main, "reader"); !word.Refused || other.Recalls(main, "revoked") {
		t.Errorf("pictures have outweighed a refusal: %+v", word)
	}
	var bug error
	if !other.Recalls(main, "reader") {
		bug = errors.New("the node that let the reader in would not give it the pictures from memory")
	}
	knownissue.Expect(t, bug)
}

package node_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
	wirestatus "github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// shadowedPin returns a site in an outage of the hub. Its second node has pinned an addition. Its first has the hub's
// listing of the same files, which knows the small one by a key that no node has.
func shadowedPin(t *testing.T) (s *testSite, id string) {
	s = startSite(t, repo(weights, config), 2)
	id = s.nodes[1].addModel(weights, config).String()
	must(s.nodes[1].Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{id}}, inventory.Caller{Operator: true}))
	s.nodes[0].pull(model, 2)
	for _, n := range s.nodes {
		n.StallCatalog()() // The listing is saved.
		n.stop()
		for _, path := range must(filepath.Glob(filepath.Join(n.cfg.Data, "store", "content", "git-*"))) {
			if err := os.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
		n.start()
		s.awaitMembers(2)
	}
	must(s.hub.Inject(hub.Fault{Kind: hub.Outage}))
	return s, id
}

func TestAPinnedAdditionNeedsNoHub(t *testing.T) {
	t.Parallel()
	s, id := shadowedPin(t)
	resume := s.nodes[1].StallCatalog() // Only the other node can answer a search.
	listing, _, err := s.nodes[1].Resolve(t.Context(), must(source.ParseTarget(id)), "", func(string) {})
	if resume(); err != nil || listing.Repo != "" {
		t.Fatalf("got the listing of %q; error: %v", listing.Repo, err)
	}
	s.nodes[1].pull(id, 2)
}

func TestAnotherMachinesPinnedAdditionNeedsNoHub(t *testing.T) {
	t.Parallel()
	s, id := shadowedPin(t)
	defer s.nodes[1].StallCatalog()()
	listing, _, err := s.nodes[0].Resolve(t.Context(), must(source.ParseTarget(id)), "", func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	if listing.Repo != "" {
		t.Error("the hub's listing is taken, so the pull waits for the hub")
	}
}

func TestAnAdditionNeedsNoHubWithoutAPin(t *testing.T) {
	t.Parallel()
	s, id := shadowedPin(t)
	must(s.nodes[1].Manage(t.Context(), inventory.Request{Action: inventory.Unpin, Names: []string{id}}, inventory.Caller{Operator: true}))
	for _, n := range s.nodes {
		if listing, _, err := n.Resolve(t.Context(), must(source.ParseTarget(id)), "", func(string) {}); err != nil || listing.Repo != "" {
			t.Fatalf("got the listing of %q; error: %v", listing.Repo, err)
		}
	}
}

func TestAPinOutlastsAnyAnswerOfItsOrigin(t *testing.T) {
	t.Parallel()
	var d detour
	s := startSite(t, repo(weights), 1, d.option(t))
	s.add(func(cfg *node.Config) { cfg.Hub = s.nodes[0].cfg.Hub })
	s.awaitMembers(2)
	content, key := s.content(weights.Path)
	var status atomic.Int32
	fail := func(w http.ResponseWriter, _ *http.Request) bool {
		code := int(status.Load())
		if code != 0 {
			w.WriteHeader(code)
		}
		return code != 0
	}
	d.set(fail)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !fail(w, r) {
			w.Header().Set("ETag", `"one"`)
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
		}
	}))
	t.Cleanup(server.Close)
	targets := []source.Target{
		must(source.ParseTarget(model)), must(source.ParseTarget(server.URL + "/plain.bin")),
		must(source.ParseTarget(server.URL + "/stated.bin")).Stating(key.Digest),
	}
	pull := func(n *testNode, target source.Target) (remembered bool, err error) {
		listing, remembered, err := n.Resolve(t.Context(), target, "", func(string) {})
		if err == nil {
			err = n.Fetch(t.Context(), target, listing, listing.Files, "", func(wirestatus.File) {},
				func(source.Entry, storage.Record, string) error { return nil })
		}
		return remembered, err
	}
	for _, target := range targets {
		must(pull(s.nodes[0], target))
		s.nodes[0].StallCatalog()() // The listing is saved.
		name, _, _ := strings.Cut(target.String(), "#")
		must(s.nodes[0].Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{name}}, inventory.Caller{Operator: true}))
	}
	for _, code := range []int32{http.StatusBadRequest, http.StatusPaymentRequired, http.StatusForbidden, http.StatusNotFound} {
		status.Store(code)
		for _, target := range targets {
			for _, n := range s.nodes { // The first has had the site's last answer, so that is not reused.
				if remembered, err := pull(n, target); err != nil || !remembered {
					t.Errorf("after a %d, the pull of %s on %s ended with %v; remembered: %v", code, target, n.cfg.Listen, err, remembered)
				}
			}
		}
	}
}

func TestARefusalIsNotFinalWhileAPinIsAway(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 3)
	n, holder, operator := s.nodes[1], s.nodes[2], inventory.Caller{Operator: true}
	holder.pull(model, 1)
	holder.StallCatalog()() // The listing is saved.
	eventually(t, "the site has heard of the pin", func() bool {
		must(holder.Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{model}}, operator))
		return n.HeardOfPin(must(source.ParseTarget(model)))
	})
	s.hub.SetAccess(model, hub.Private)
	holder.stop()
	for _, name := range []string{"org/never-pinned", model + "@never-pinned"} {
		if _, err := n.tryPull(t.Context(), name, ""); err == nil || errcode.From(err).Passing() {
			t.Errorf("%s gave %v", name, err)
		}
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, _, err := n.Resolve(ctx, must(source.ParseTarget(model)), "token", func(reason string) {
		if strings.HasPrefix(reason, wire.PinAway) {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("while the pin was away, the lookup ended with %v", err)
	}
	holder.start()
	must(n.tryPull(t.Context(), model, "token"))

	must(holder.Manage(t.Context(), inventory.Request{Action: inventory.Unpin, Names: []string{model}}, operator))
	eventually(t, "the refusal is final", func() bool {
		_, err := n.tryPull(t.Context(), model, "token")
		return err != nil && !errcode.From(err).Passing()
	})
}

// A caller whose permission has run out is in the same place as one who never had any.
func TestAPinThatMayBeAwayRenewsNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 3)
	n := s.nodes[0]
	listing := n.pull(model, 1).listing
	n.StallCatalog()() // The listing is saved.
	for _, action := range []inventory.Action{inventory.Pin, inventory.Unpin} {
		eventually(t, "the site has heard of the pin", func() bool {
			must(n.Manage(t.Context(), inventory.Request{Action: action, Names: []string{model}}, inventory.Caller{Operator: true}))
			return n.HeardOfPin(listing.Target())
		})
	}
	s.hub.SetAccess(model, hub.Private)
	s.nodes[2].stop()
	if err := n.ConfirmAccess(t.Context(), listing, "revoked", 13*time.Second); err == nil {
		t.Error("a file that was public would be delivered after the hub's refusal")
	}
	listing.Private = true
	if err := n.fetchAll(listing, "revoked"); err == nil || errcode.From(err).Passing() {
		t.Errorf("a private pull ended with %v", err)
	}
}

func TestTheWaitForAPinEnds(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 3)
	n, holder, target := s.nodes[0], s.nodes[2], must(source.ParseTarget(model))
	holder.pull(model, 1)
	holder.StallCatalog()() // The listing is saved.
	eventually(t, "the site has heard of the pin", func() bool {
		must(holder.Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{model}}, inventory.Caller{Operator: true}))
		return n.HeardOfPin(target)
	})
	s.hub.SetAccess(model, hub.Private)
	holder.stop()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if _, _, err := n.Resolve(ctx, target, "", func(string) {}); ctx.Err() != nil || !errcode.Is(err, errcode.Unavailable) {
		t.Errorf("the lookup ended with %v", err)
	}
}

func TestAPinThatWasHandedOverByIdentifierAnswersForItsBranch(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 2)
	id := s.nodes[0].pull(model, 1).ids[weights.Path]
	s.nodes[0].StallCatalog()() // The listing is saved.
	s.nodes[1].pull(id.String(), 1)
	s.nodes[1].StallCatalog()()
	must(s.nodes[1].Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{model}}, inventory.Caller{Operator: true}))
	s.hub.SetAccess(model, hub.Private)
	must(s.nodes[0].tryPull(t.Context(), model, ""))
}

func TestAPinAnswersForItsBranchWhenTheNodeThatPulledThatHasGone(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 3)
	old, holder := s.nodes[2], s.nodes[1]
	id := old.pull(model, 1).ids[weights.Path]
	old.StallCatalog()() // The listing is saved.
	holder.pull(id.String(), 1)
	holder.StallCatalog()()
	eventually(t, "the pin knows its branch", func() bool { // A busy node may miss the question.
		must(holder.Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{model}}, inventory.Caller{Operator: true}))
		return holder.PinAnswers(must(source.ParseTarget(model)))
	})
	old.stop()
	s.hub.SetAccess(model, hub.Private)
	must(s.nodes[0].tryPull(t.Context(), model, ""))
}

func (n *testNode) pin(name string) {
	n.StallCatalog()() // The listing is saved.
	must(n.Manage(n.site.t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{name}}, inventory.Caller{Operator: true}))
}

func TestAPinThatIsHandedOverByOneNameKeepsItsOthers(t *testing.T) {
	t.Parallel()
	var d detour
	s := startBehind(t, &d, repo(weights), 2)
	d.set(func(_ http.ResponseWriter, r *http.Request) bool { // The tag names the same commit.
		r.URL.Path = strings.Replace(r.URL.Path, "/revision/v1", "/revision/main", 1)
		return false
	})
	old, heir := s.nodes[0], s.nodes[1]
	commit := source.Target{Repo: model, Revision: old.pull(model, 1).listing.Commit}
	eventually(t, "the site has heard of the pin", func() bool { old.pin(model); return heir.HeardOfPin(commit) })
	heir.pull(model+"@v1", 1)
	for range 5 { // A busy node may miss the question. The pin's next announcement is at least half a minute away.
		if heir.pin(model); heir.PinAnswers(must(source.ParseTarget(model))) {
			return
		}
	}
	t.Error("the branch would be lost with the old machine")
}

func TestAPinLearnsItsBranchFromAMachineThatStartsJustAfterIt(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 2)
	holder, other := s.nodes[0], s.nodes[1]
	id := other.pull(model, 1).ids[weights.Path]
	other.StallCatalog()() // The listing is saved.
	holder.pull(id.String(), 1)
	other.stop()
	holder.pin(model)
	for range 3 { // A busy machine may miss its chance.
		holder.stop()
		holder.start()
		began := time.Now()
		_, _ = holder.tryPull(t.Context(), model+"@unknown", "") // Its site has formed without the other.
		time.Sleep(2 * time.Second)
		other.start()
		for time.Since(began) < 25*time.Second { // The next announcement of all pins takes longer.
			if holder.PinAnswers(must(source.ParseTarget(model))) {
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
		other.stop()
	}
	t.Error("the pin does not know its branch")
}

// servedUntilGone returns the address of a file, and a way to have its server deny it.
func servedUntilGone(t *testing.T, content []byte) (address string, remove func()) {
	var gone atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if gone.Load() {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("ETag", `"one"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}))
	t.Cleanup(server.Close)
	return server.URL + "/w.bin", func() { gone.Store(true) }
}

func TestAURLThatWasPinnedByItsIdentifierAnswersForItsAddress(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 2)
	content, key := s.content(weights.Path)
	address, remove := servedUntilGone(t, content)
	id := must(s.nodes[0].tryPull(t.Context(), address, "")).ids["w.bin"]
	s.nodes[0].StallCatalog()() // The listing is saved.
	s.nodes[1].pull(id.String(), 1)
	s.nodes[1].pin(address)
	remove()
	time.Sleep(wire.MaxAnswerAge)
	for _, n := range s.nodes {
		if p, err := n.tryPull(t.Context(), address, ""); err != nil || p.sums["w.bin"] != key.Digest.String() {
			t.Errorf("got %v: %v", p.sums, err)
		}
	}
}

func TestAPinOfAURLAnswersWithAndWithoutItsDigest(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 1)
	n := s.nodes[0]
	content, key := s.content(weights.Path)
	address, remove := servedUntilGone(t, content)
	must(n.tryPull(t.Context(), address, ""))
	n.pin(address)
	remove()
	for digest, answers := range map[manifest.Hash]bool{key.Digest: true, {1}: false} {
		_, _, err := n.Resolve(t.Context(), must(source.ParseTarget(address)).Stating(digest), "", func(string) {})
		if (err == nil) != answers {
			t.Errorf("with the digest %s, the lookup ended with %v", digest, err)
		}
	}
}

func TestAPinAnswersForATagThatAnotherNodeFirstPullsLater(t *testing.T) {
	t.Parallel()
	var d detour
	var shared string // Nodes with different hubs would not hear of each other's pins.
	s := startSite(t, repo(weights), 3, func(cfg *node.Config) {
		if shared == "" {
			d.option(t)(cfg)
			shared = cfg.Hub
		}
		cfg.Hub = shared
	})
	holder, puller := s.nodes[0], s.nodes[1]
	commit := holder.pull(model, 1).listing.Commit
	holder.StallCatalog()() // The listing is saved.
	eventually(t, "the site has heard of the pin", func() bool {
		must(holder.Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{model}}, inventory.Caller{Operator: true}))
		return puller.HeardOfPin(source.Target{Repo: model, Revision: commit})
	})
	d.set(func(_ http.ResponseWriter, r *http.Request) bool { // The tag names the same commit.
		r.URL.Path = strings.Replace(r.URL.Path, "/revision/v1", "/revision/main", 1)
		return false
	})
	puller.pull(model+"@v1", 1)
	puller.StallCatalog()()
	s.hub.SetAccess(model, hub.Private)
	eventually(t, "a third node gets the tag", func() bool {
		_, err := s.nodes[2].tryPull(t.Context(), model+"@v1", "")
		return err == nil
	})
	if _, err := s.nodes[2].tryPull(t.Context(), model+"@v2", ""); err == nil {
		t.Error("a tag that nobody has pulled is served")
	}
}

func TestARevisionThatIsPulledAfterItsPinIsAnnounced(t *testing.T) {
	t.Parallel()
	var d detour
	n := startSite(t, repo(weights), 1, d.option(t)).nodes[0]
	n.pull(model, 1)
	n.StallCatalog()() // The listing is saved.
	must(n.Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{model}}, inventory.Caller{Operator: true}))
	d.set(func(_ http.ResponseWriter, r *http.Request) bool { // The tag names the same commit.
		r.URL.Path = strings.Replace(r.URL.Path, "/revision/v1", "/revision/main", 1)
		return false
	})
	n.pull(model+"@v1", 1)
	n.StallCatalog()()
	eventually(t, "the pin is known to answer for the tag", func() bool { return n.HeardOfPin(must(source.ParseTarget(model + "@v1"))) })
}

func TestAMachineThatJoinsAfterAPinHearsOfIt(t *testing.T) {
	t.Parallel()
	s, target := startSite(t, repo(weights), 2), must(source.ParseTarget(model))
	holder := s.nodes[1]
	holder.pull(model, 1)
	holder.StallCatalog()() // The listing is saved.
	must(holder.Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{model}}, inventory.Caller{Operator: true}))
	eventually(t, "the pin has been announced", func() bool { return holder.HeardOfPin(target) })
	newcomer := s.add()
	s.awaitMembers(3)
	holder.stop()
	holder.start() // This saves the wait for its next round.
	eventually(t, "the newcomer has heard of the pin", func() bool { return newcomer.HeardOfPin(target) })
}

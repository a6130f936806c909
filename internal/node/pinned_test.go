package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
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
	var bug error
	if listing.Repo != "" {
		bug = errors.New("the hub's listing is taken, so the pull waits for the hub")
	}
	knownissue.Expect(t, bug)
}

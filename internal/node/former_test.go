package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAnotherMachinesEndpointKnowsWhatNoListingDoes(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 2)
	s.nodes[0].ShareLedger(func(f listings.Former) bool { return f.Page == "page" })
	_, key := s.content(weights.Path)
	f := listings.Former{Repo: model, Revision: source.DefaultRevision, Key: key, Page: "page"}
	eventually(t, "the other machine has answered", func() bool {
		f.Path += "a" // An answer of no is kept for a while.
		return s.nodes[1].HadOther(t.Context(), f)
	})
}

func TestAnotherMachineKnowsWhatABranchHad(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 2)
	old := s.nodes[0].pull(model, 1).listing.Files[0]
	s.nodes[0].StallCatalog()() // The listing is saved.
	must(s.hub.Inject(hub.Fault{Kind: hub.MoveBranch}))
	_, key := s.content(weights.Path)
	same := listings.Former{Repo: model, Revision: source.DefaultRevision, Path: old.Path, Key: old.Key, Before: time.Now()}
	changed := same
	changed.Key = key
	if s.nodes[1].HadOther(t.Context(), same) {
		t.Error("the old version had another before it")
	}
	// On a busy machine, a search may end before the other node has answered.
	for began := time.Now(); !s.nodes[1].HadOther(t.Context(), changed); time.Sleep(time.Second) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("the new version had no other before it")
		}
	}
}

func TestASearchThatAMachineMissedIsNotRemembered(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 2)
	s.nodes[0].ShareLedger(func(listings.Former) bool { return true })
	_, key := s.content(weights.Path)
	f := listings.Former{Repo: model, Revision: source.DefaultRevision, Path: weights.Path, Key: key, Before: time.Now()}
	resume := s.nodes[0].StallCatalog()
	missed := !s.nodes[1].HadOther(t.Context(), f)
	resume()
	if !missed {
		t.Fatal("a machine whose disk hangs has answered")
	}
	// On a busy machine, a search may end before the other node has answered. A no would be kept for longer than this.
	for began := time.Now(); !s.nodes[1].HadOther(t.Context(), f); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 40*time.Second {
			t.Fatal("the machine is back, and is not asked")
		}
	}
}

func TestASearchIsNotRememberedForALaterLookup(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(weights), 1).nodes[0]
	n.pull(model, 1) // So the site has formed, and its no is final.
	f := listings.Former{Repo: model, Revision: source.DefaultRevision, Path: weights.Path, Before: time.Unix(60, 0)}
	if n.HadOther(t.Context(), f) {
		t.Fatal("nothing has been sent yet")
	}
	n.ShareLedger(func(listings.Former) bool { return true }) // The branch has moved, and is back.
	if f.Before = f.Before.Add(time.Second); !n.HadOther(t.Context(), f) {
		t.Error("the version in between was missed")
	}
}

func TestNoResumePassesWhileTheMachineWithItsRecordIsSlow(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 2)
	s.nodes[0].ShareLedger(func(listings.Former) bool { return true })
	defer s.nodes[0].StallCatalog()()
	var bug error
	if !s.nodes[1].HadOther(t.Context(), listings.Former{Repo: model, Revision: source.DefaultRevision, Path: weights.Path, Before: time.Now()}) {
		bug = errors.New("a search that a live machine has missed lets the resume through")
	}
	knownissue.Expect(t, bug)
}

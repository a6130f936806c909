package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// leak returns the bug that a pull shows if it succeeded. It fails the test if the pull was not denied either.
func leak(t *testing.T, err error, what string) error {
	t.Helper()
	if err == nil {
		return errors.New(what)
	} else if !errcode.Is(err, errcode.Denied) {
		t.Errorf("the pull ended with %v", err)
	}
	return nil
}

func TestAccessThatIsTakenAwayDuringAnOutageEnds(t *testing.T) {
	t.Parallel()
	var failure atomic.Int32
	s := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}}, 1, front(t, &failure))
	must(s.nodes[0].tryPull(t.Context(), model, "guest"))
	failure.Store(http.StatusServiceUnavailable)
	s.hub.SetAccess(model, hub.Private)
	_, err := s.nodes[0].tryPull(t.Context(), model, "guest")
	knownissue.Expect(t, leak(t, err, "a revoked token got the files from memory"))
}

func TestAFileThatIsAlmostKnownDoesNotPassTheProof(t *testing.T) {
	t.Parallel()
	s := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}}, 1)
	n := s.nodes[0]
	must(n.tryPull(t.Context(), model, "guest"))
	secret, key := s.content("model.bin")
	var bug error
	for offset := 1000; offset < mib && bug == nil; offset += 50_000 { // A sample has any one byte once in four times.
		guess := bytes.Clone(secret)
		guess[offset]++
		bait := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(guess))
		}))
		t.Cleanup(bait.Close)
		target := must(source.ParseTarget(bait.URL + "/model.bin")).Stating(key.Digest)
		listing, _, err := n.Resolve(t.Context(), target, "", func(string) {})
		if err == nil {
			err = n.Fetch(t.Context(), target, listing, listing.Files, "", func(status.File) {},
				func(source.Entry, storage.Record, string) error { return nil })
		}
		bug = leak(t, err, fmt.Sprintf("a server that had byte %d wrong got the private file", offset))
	}
	knownissue.Expect(t, bug)
}

func TestANameThatChangesHandsOnAHubWithoutIdentifiersBringsNoFiles(t *testing.T) {
	t.Parallel()
	n := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}}, 1).nodes[0]
	must(n.tryPull(t.Context(), model, "guest"))
	heir := privateRepo(model) // It has the same commit.
	heir.Tokens = []string{"heir"}
	n.moveTo(heir)
	_, err := n.tryPull(t.Context(), model, "heir")
	knownissue.Expect(t, leak(t, err, "a new private repository got the files of the old one of its name"))
}

func TestADigestThatIsOnlyListedPrivatelyDoesNotStopAnAddition(t *testing.T) {
	t.Parallel()
	file := hub.File{Path: "model.bin", Size: mib, Content: "the same"}
	bait := privateRepo("other/bait")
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
	_, bug := n.Add(t.Context(), []node.Addition{s.addition(file.Path, false)}, false)
	if bug != nil && !errcode.Is(bug, errcode.Denied) {
		t.Fatalf("the addition ended with %v", bug)
	}
	knownissue.Expect(t, bug)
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
	var bug error
	if !n.Recalls(target, "") {
		bug = errors.New("after a 404 to one token, memory no longer offers a public repository to callers without a token")
	}
	knownissue.Expect(t, bug)
}

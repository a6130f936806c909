package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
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

func TestAMirrorThatAnswersFromPointersGivesAnHeirNoFiles(t *testing.T) {
	t.Parallel()
	var d detour
	owned := privateRepo(model)
	owned.Tokens = []string{"guest", "heir"}
	n := startSite(t, hub.Config{Repos: []hub.Repo{owned}}, 1, d.option(t)).nodes[0]
	must(n.tryPull(t.Context(), model, "guest"))
	d.set(func(w http.ResponseWriter, r *http.Request) bool { // From now on, the repository has only the history.
		lacking := r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/resolve/")
		if lacking {
			w.WriteHeader(http.StatusNotFound)
		}
		return lacking
	})
	_, err := n.tryPull(t.Context(), model, "heir")
	knownissue.Expect(t, leak(t, err, "a repository that serves no byte of a file got it from the fleet"))
}

func TestARepositoryThatTurnsPublicCostsALateJoinerNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}}, 2)
	must(s.nodes[0].tryPull(t.Context(), model, "guest"))
	s.hub.SetAccess(model, hub.Public)
	before := s.hub.Sent(siteName)
	must(s.nodes[1].tryPull(t.Context(), model, ""))
	var bug error
	if sent := s.hub.Sent(siteName) - before; sent > 0 {
		bug = fmt.Errorf("the origin sent %d bytes again", sent)
	}
	knownissue.Expect(t, bug)
}

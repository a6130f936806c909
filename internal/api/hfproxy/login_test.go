package hfproxy

import (
	"errors"
	"net/http"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// isPrivate reports how a token's lookup ends, of a public repository for which callers with none get some status.
func (w *world) isPrivate(repo string, status int) bool {
	kind, name := source.SplitRepo(repo)
	w.routes.HandleFunc("/api/"+kind+"/"+name+"/", func(out http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "" && status != http.StatusOK {
			out.WriteHeader(status)
		} else {
			w.behind.ServeHTTP(out, r)
		}
	})
	listing, _, err := w.mirror.node.Resolve(w.Context(), source.Target{Repo: repo, Revision: "main"}, "good", func(string) {})
	w.must(err)
	return listing.Private
}

func TestEachRepositoryIsCheckedForALogin(t *testing.T) {
	w := newWorld(t)
	if w.isPrivate("gpt2", http.StatusTooManyRequests) || w.isPrivate("org/model", http.StatusOK) {
		t.Error("a public repository is taken for a private one")
	}
	if !w.isPrivate("datasets/org/data", http.StatusUnauthorized) || !w.isPrivate("kernels/org/kernel", http.StatusTooManyRequests) {
		t.Error("a hub that wants a login is believed")
	}
}

func TestAHubThatHidesItsLoginBehindA429IsNotBelieved(t *testing.T) {
	var bug error
	if !newWorld(t).isPrivate("org/model", http.StatusTooManyRequests) {
		bug = errors.New("a repository that no caller without a token has seen is public")
	}
	knownissue.Expect(t, bug)
}

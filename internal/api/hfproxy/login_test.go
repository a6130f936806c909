package hfproxy

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/lab/hub"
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
	if w.isPrivate("org/model", http.StatusOK) {
		t.Error("a public repository is taken for a private one")
	}
	if !w.isPrivate("datasets/org/data", http.StatusUnauthorized) || !w.isPrivate("kernels/org/kernel", http.StatusTooManyRequests) {
		t.Error("a hub that wants a login is believed")
	}
	if w.isPrivate("gpt2", http.StatusOK) {
		t.Error("one repository's login closes another")
	}
}

func TestAHubThatHidesItsLoginBehindA429IsNotBelieved(t *testing.T) {
	if !newWorld(t).isPrivate("org/model", http.StatusTooManyRequests) {
		t.Error("a repository that no caller without a token has seen is public")
	}
}

func TestA429ToCallersWithNoTokenSpoilsNoPin(t *testing.T) {
	for _, story := range []string{
		"open pull limit pull pin down", "limit pull open pin deleted", "limit pull pin open later down", "limit pull pin open unpin pin deleted",
	} {
		t.Run(story, func(t *testing.T) {
			w, content := pinUnderLimits(t, story)
			w.expect(w.do("GET "+branchURL), http.StatusOK, content)
		})
	}
}

func TestAPinThatWasMadeUnderA429OutlastsADeletion(t *testing.T) {
	w, _ := pinUnderLimits(t, "limit pull pin open later deleted")
	var bug error
	if status := w.do("GET " + branchURL).StatusCode; status != http.StatusOK {
		bug = fmt.Errorf("the pinned file has status %d", status)
	}
	knownissue.Expect(t, bug)
}

// pinUnderLimits plays the steps of a story, and returns the content of the file that it pulls.
func pinUnderLimits(t *testing.T, story string) (*world, string) {
	w := newWorld(t, func(cfg *hub.Config, _ *timing) { cfg.Repos[0].Files = modelFiles[2:3] })
	w.isPrivate("datasets/org/data", http.StatusUnauthorized)
	var toStrangers, toAll atomic.Int32
	for _, path := range []string{"/api/models/org/model/", "/org/model/"} {
		w.routes.HandleFunc(path, func(out http.ResponseWriter, r *http.Request) {
			if status := toAll.Load(); status != 0 {
				out.WriteHeader(int(status))
			} else if status = toStrangers.Load(); status != 0 && r.Header.Get("Authorization") == "" {
				out.WriteHeader(int(status))
			} else {
				w.behind.ServeHTTP(out, r)
			}
		})
	}
	content, _ := w.content(shard)
	for step := range strings.FieldsSeq(story) {
		switch step {
		case "open":
			toStrangers.Store(0)
		case "limit":
			toStrangers.Store(http.StatusTooManyRequests)
		case "down":
			toAll.Store(http.StatusBadGateway)
		case "deleted":
			toAll.Store(http.StatusUnauthorized)
		case "pull":
			w.expect(w.do("GET "+branchURL, goodToken), http.StatusOK, content)
		case "pin", "unpin":
			action := map[string]inventory.Action{"pin": inventory.Pin, "unpin": inventory.Unpin}[step]
			_, err := w.mirror.node.Manage(w.Context(), inventory.Request{Action: action, Names: []string{"org/model"}}, inventory.Caller{Operator: true})
			w.must(err)
		case "later":
			hasher := manifest.NewHasher()
			_, _ = io.WriteString(hasher, content)
			id := hasher.File().ID()
			for began, public := time.Now(), false; !public && time.Since(began) < 2*time.Minute; time.Sleep(100 * time.Millisecond) {
				_, public = w.mirror.node.Public(id)
			}
		}
	}
	w.restart() // The endpoint keeps its answers for a moment.
	return w, content
}

package hfproxy

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
)

func (w *world) spendAPIQuota() {
	w.answer("/api/models/", http.StatusTooManyRequests, `RateLimit: "api";r=0;t=300`)
}

func TestFilesComeWhenTheAPIQuotaIsSpent(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.lookup = time.Hour })
	w.spendAPIQuota()
	for _, path := range []string{shard, "config.json", "empty"} {
		content, _ := w.content(path)
		w.expect(w.do("GET /org/model/resolve/main/"+path), 200, content)
	}
	w.expectRefusal(w.do("HEAD /org/model/resolve/main/none"), 404, "EntryNotFound")
	w.expectRefusal(w.do("HEAD /org/model/resolve/none/config.json"), 404, "RevisionNotFound")

	// A file that is on the disk is no more open than before.
	for repo, code := range map[string]string{"private": "RepoNotFound", "gated": "GatedRepo"} {
		pinned := "GET /org/" + repo + "/resolve/" + w.hub.Versions("org/"+repo, "main")[0].Commit + "/" + shard
		w.expectRefusal(w.do(pinned, goodToken), 200, "")
		w.expectRefusal(w.do(pinned), 401, code)
	}
}

func TestTheResolverOutranksMemory(t *testing.T) {
	w := newWorld(t)
	w.do("GET " + branchURL)
	w.spendAPIQuota()
	w.inject(hub.Fault{Kind: hub.MoveBranch})
	w.restart()
	content, _ := w.content(shard)
	w.expect(w.do("GET "+branchURL), 200, content)
}

func TestABranchHasOneMeaningWhileTheAPIQuotaIsSpent(t *testing.T) {
	const tree, paths = "GET /api/models/org/model/tree/main", "POST /api/models/org/model/paths-info/main"
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.lookup = time.Hour })
	w.do("GET " + branchURL)
	w.spendAPIQuota()
	w.restart()
	w.expectRefusal(w.do(tree), 200, "")
	w.push(shardSize)
	_, sum := w.content(shard)
	if got := w.do(paths, "Body: paths="+shard); !strings.Contains(got.body, sum) {
		t.Errorf("the file is described as %s, but its download would be %s", got.body, sum)
	}
	w.expectRefusal(w.do(tree), 503, "")
}

func TestOneFileIsNeverRememberedAsItsCommit(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.lookup = 3 * time.Second })
	w.spendAPIQuota()
	w.expectRefusal(w.do("GET "+branchURL), 200, "")
	w.inject(hub.Fault{Kind: hub.Outage})
	w.restart()
	w.expectRefusal(w.do("HEAD /org/model/resolve/"+w.head().Commit+"/config.json"), 503, "")
}

func TestAGatedRepositoryShowsItsCardAndNothingElse(t *testing.T) {
	w := newWorld(t)
	w.expectRefusal(w.do("GET /org/gated/resolve/main/"+shard, goodToken), 200, "")
	for _, path := range []string{"/org/gated/resolve/{rev}/config.json", "/api/resolve-cache/models/org/gated/{rev}/config.json"} {
		w.routes.HandleFunc(path, func(rw http.ResponseWriter, r *http.Request) {
			r.Header.Set("Authorization", "Bearer good") // The hub leaves this one file open.
			w.behind.ServeHTTP(rw, r)
		})
	}
	if r := w.do("GET /org/gated/resolve/main/config.json"); r.StatusCode != http.StatusOK || len(r.body) != 100 {
		t.Errorf("the open file: %s %s", r.Status, r.body)
	}
	if r := w.do("GET /api/models/org/gated"); !strings.Contains(r.body, `"gated":"manual"`) {
		t.Errorf("the description: %s %s", r.Status, r.body)
	}
	commit := w.hub.Versions("org/gated", "main")[0].Commit
	w.expectRefusal(w.do("GET /org/gated/resolve/"+commit+"/"+shard), 401, "GatedRepo")
	w.expectRefusal(w.do("GET /api/models/org/gated/tree/"+commit), 401, "GatedRepo")
}

func TestARepositoryThatIsTooLongToListIsWaitedForOnce(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.lookup = 2 * time.Second })
	var listings atomic.Int32
	w.routes.HandleFunc("/api/datasets/org/data/tree/{commit}", func(rw http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("recursive") == "" {
			w.behind.ServeHTTP(rw, r)
			return
		}
		listings.Add(1)
		io.WriteString(rw, "[")
		<-r.Context().Done()
	})
	for _, path := range []string{shard, "config.json", "empty"} {
		w.expectRefusal(w.do("GET /datasets/org/data/resolve/main/"+path), 200, "")
	}
	if r := w.do("GET /api/datasets/org/data/tree/main"); len(w.paths(r)) != 4 || strings.Contains(r.body, "xet") {
		t.Errorf("the tree: %s", r.body)
	}
	if listings.Load() != 1 {
		t.Errorf("the node began %d listings", listings.Load())
	}
}

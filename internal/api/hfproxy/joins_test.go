package hfproxy

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// move gives the branch's file a content, and waits until the running endpoint knows.
func (w *world) move(content string) {
	_, err := w.hub.Commit("org/model", hub.DefaultBranch, []hub.File{{Path: shard, Size: shardSize, Content: content}})
	w.must(err)
	for w.do("HEAD "+branchURL).Header.Get("X-Repo-Commit") != w.head().Commit {
		time.Sleep(50 * time.Millisecond)
	}
}

func briefBranches(_ *hub.Config, t *timing) { t.branch = time.Millisecond }

func TestAListingFromBeforeADownloadFreesNoResume(t *testing.T) {
	w := newWorld(t, briefBranches)
	w.move("first")
	w.do("GET /api/models/org/model/tree/main")
	w.move("second")
	w.do("GET "+branchURL, "Range: bytes=0-999")
	w.move("first")
	w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=1000-"), 409, "")

	w.do("GET /api/models/org/model/tree/main")
	w.move("second")
	w.do("GET "+branchURL, "Range: bytes=0-999") // The ledger has this version already.
	w.move("first")
	w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=1000-"), 409, "")
}

func TestAListingByAnotherNameFreesNoResume(t *testing.T) {
	w := newWorld(t)
	w.do("GET " + branchURL)
	_, err := w.hub.Commit("org/model", "next", []hub.File{{Path: shard, Size: shardSize, Content: "merged"}})
	w.must(err)
	w.expectRefusal(w.do("GET /api/models/org/model/tree/next"), 200, "")
	w.move("merged")
	w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=1000-"), 409, "")
}

func TestAStrangersMalformedTokenChangesNothingForOthers(t *testing.T) {
	w := newWorld(t)
	w.do("GET " + branchURL)
	w.push(shardSize)
	w.do("GET /api/models/org/model/revision/main", "Authorization: Bearer Bearer x")
	w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=1000-"), 409, "")
	before := w.requests()
	if w.do("GET /api/models/org/model/tree/" + w.head().Commit); w.requests() != before {
		t.Error("a tree is relayed, though the repository can be listed")
	}
}

func TestAResumeIsRefusedInARepositoryThatCannotBeListed(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.lookup = 2 * time.Second })
	w.routes.HandleFunc("/api/models/org/model/tree/{commit}", func(rw http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("recursive") == "" {
			w.behind.ServeHTTP(rw, r)
		} else {
			<-r.Context().Done()
		}
	})
	w.expectRefusal(w.do("GET "+branchURL), 200, "")
	content := w.push(shardSize)
	w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=-8"), 409, "")
	w.do("GET /api/models/org/model/tree/main")
	w.expect(w.do("GET "+branchURL, "Range: bytes=-8"), 206, content[shardSize-8:])
}

func TestAPrivateResumeIsRefusedWhileTheAPIsQuotaIsSpent(t *testing.T) {
	w := newWorld(t, func(cfg *hub.Config, _ *timing) {
		cfg.Repos[0].Access, cfg.Repos[0].Tokens, cfg.Identifiers = hub.Private, []string{"good"}, true
	})
	var spent atomic.Bool
	w.routes.HandleFunc("/api/", func(rw http.ResponseWriter, r *http.Request) {
		if !spent.Load() {
			w.behind.ServeHTTP(rw, r)
			return
		}
		rw.Header().Set("Retry-After", "600")
		rw.WriteHeader(http.StatusTooManyRequests)
	})
	w.do("GET "+branchURL, "Authorization: Bearer good")
	spent.Store(true)
	content := w.push(shardSize)
	w.expectRefusal(w.do("GET "+branchURL, "Authorization: Bearer good", "Range: bytes=1000-"), 409, "")

	w.do("GET "+branchURL, "Authorization: Bearer good", "Range: bytes=0-999")
	spent.Store(false)
	w.restart()
	w.expect(w.do("GET "+branchURL, "Authorization: Bearer good", "Range: bytes=1000-1999"), 206, content[1000:2000])
	w.expectRefusal(w.do("GET "+branchURL, "Authorization: Bearer good", "Range: bytes=1000-"), 409, "")
}

func TestIfMatchIsHonoured(t *testing.T) {
	w := newWorld(t)
	old := w.do("GET " + branchURL).Header.Get("ETag")
	content := w.push(shardSize)
	now := w.do("HEAD " + branchURL).Header.Get("ETag")
	w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=1000-", "If-Match: *"), 409, "")
	for _, address := range []string{branchURL, w.pinnedURL()} {
		w.expect(w.do("GET "+address, "Range: bytes=1000-", "If-Match: "+old+", "+now), 206, content[1000:])
		w.expect(w.do("GET "+address, "If-Match: *"), 200, content)
		for _, etag := range []string{old, "W/" + now} {
			w.expectRefusal(w.do("GET "+address, "Range: bytes=1000-", "If-Match: "+etag), 412, "")
			w.expectRefusal(w.do("HEAD "+address, "If-Match: "+etag), 412, "")
		}
	}
}

func TestAFileThatHasBeenSentMakesRoomForTheNext(t *testing.T) {
	const size = 4 << 20
	w := newWorld(t, func(cfg *hub.Config, _ *timing) {
		cfg.Repos[0].Files = []hub.File{{Path: "1", Size: size}, {Path: "2", Size: size}, {Path: "3", Size: size}}
	})
	w.node.Quota = size * 3 / 2
	w.restart()
	for i, header := range []string{"Accept: */*", "Range: bytes=0-999", "Accept: */*"} {
		if r := w.do(fmt.Sprint("GET /org/model/resolve/main/", i+1), header); r.StatusCode > 206 {
			t.Errorf("file %d: %d %s", i+1, r.StatusCode, r.body)
		}
	}
}

func TestAJobDeniesNoFileWhoseNameIsUnfit(t *testing.T) {
	listing := source.Listing{
		Repo: "org/model", Commit: strings.Repeat("a", 40), Files: []source.Entry{{Path: shard, Key: source.Key{Kind: source.SHA256}}},
		Unfit: []source.Unfit{{Path: `a\b`, Rule: "no backslash"}},
	}
	job, err := NewJob([]Release{{Listing: listing, Revisions: []string{"main"}}}, "http://127.0.0.1",
		func(context.Context) (net.Conn, error) { return nil, net.ErrClosed }, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer job.Close()
	for _, path := range []string{"/org/model/resolve/main/a%5Cb", "/api/models/org/model/tree/main"} {
		got := httptest.NewRecorder()
		if job.ServeHTTP(got, httptest.NewRequest(http.MethodGet, path, nil)); got.Code != http.StatusBadGateway {
			t.Errorf("%s is not relayed: %d %s", path, got.Code, got.Body)
		}
	}
	got := httptest.NewRecorder()
	if job.ServeHTTP(got, httptest.NewRequest(http.MethodGet, "/api/models/org/model", nil)); !strings.Contains(got.Body.String(), `"a\\b"`) {
		t.Errorf("the description is %s", got.Body)
	}
}

func TestAKillLosesNothingThatWasSent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "resumes")
	killed := openLedger(path)
	killed.close() // It will save no more.
	s := sending{Name: manifest.Hash{1}, Version: manifest.Hash{1}, Begins: true}
	killed.admit(t.Context(), s)

	s.Version, s.Begins = manifest.Hash{2}, false
	for range 2 {
		restarted := openLedger(path)
		if restarted.admit(t.Context(), s) {
			t.Error("a part of the old version can be resumed")
		}
		restarted.markUnsaved()
		restarted.close()
	}
	if files, _ := os.ReadDir(filepath.Dir(path)); len(files) != 1 {
		t.Errorf("after a save, the files are %v", files)
	}
}

func TestAReaderKeepsItsFileBetweenRanges(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, t *timing) { t.nextRange = time.Hour })
	for span, want := range map[string]int{"0-": 0, "0-999": 1, "-8": 1} {
		w.restart()
		w.do("GET "+branchURL, "Range: bytes="+span)
		w.mirror.loans.mu.Lock()
		if got := len(w.mirror.loans.open); got != want {
			t.Errorf("after the range %s, %d files are on loan", span, got)
		}
		w.mirror.loans.mu.Unlock()
	}
}

package hfproxy

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// resumeOldPart asks for the rest of a download that began before a push, and returns an error if it gets the pushed content's.
func (w *world) resumeOldPart(pushed string, headers ...string) error {
	w.Helper()
	r := w.do("GET "+branchURL, append(headers, "Range: bytes=1000-")...)
	if r.StatusCode == http.StatusPartialContent && r.body == pushed[1000:] {
		return errors.New("a part of the old version was given the rest of the new one")
	}
	w.expectRefusal(r, http.StatusConflict, "")
	return nil
}

func TestAnotherClientsStartFreesNoResume(t *testing.T) {
	w := newWorld(t)
	old, _ := w.content(shard)
	w.expect(w.do("GET "+branchURL, "Range: bytes=0-999"), 206, old[:1000])
	pushed := w.push(shardSize)
	w.expect(w.do("GET "+branchURL, "User-Agent: another"), 200, pushed)
	knownissue.Expect(t, w.resumeOldPart(pushed))
}

func TestAPrivateResumeUnderAnotherTokenIsRefusedWhileTheAPIsQuotaIsSpent(t *testing.T) {
	w := newWorld(t, func(cfg *hub.Config, _ *timing) {
		cfg.Repos[0].Access, cfg.Repos[0].Tokens, cfg.Identifiers = hub.Private, []string{"first", "second"}, true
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
	old, _ := w.content(shard)
	w.expect(w.do("GET "+branchURL, "Authorization: Bearer first", "Range: bytes=0-999"), 206, old[:1000])
	spent.Store(true)
	knownissue.Expect(t, w.resumeOldPart(w.push(shardSize), "Authorization: Bearer second"))
}

// The ledger uses the real disk, so the test stands in for the power cut by emptying the tail, which is never synced.
func TestAPowerCutLosesNothingThatWasSent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "resumes")
	cut := openLedger(path)
	cut.close() // The cut comes before its next save.
	s := sending{Name: manifest.Hash{1}, Version: manifest.Hash{1}, Begins: true}
	if !cut.admit(t.Context(), s) {
		t.Fatal("the first download was refused")
	}
	if err := os.Truncate(path+tailSuffix, 0); err != nil {
		t.Fatal(err)
	}

	restarted := openLedger(path)
	defer restarted.close()
	s.Version, s.Begins = manifest.Hash{2}, false
	var bug error
	if restarted.admit(t.Context(), s) {
		bug = errors.New("a part of the old version can be resumed")
	}
	knownissue.Expect(t, bug)
}

func TestAReaderThatHasAskedForTheSizeMaySeekAfterAPush(t *testing.T) {
	w := newWorld(t)
	old, _ := w.content(shard)
	w.expect(w.do("GET "+branchURL), 200, old)
	pushed := w.push(shardSize)
	w.expect(w.do("HEAD "+branchURL), 200, "")
	var bug error
	if r := w.do("GET "+branchURL, fmt.Sprintf("Range: bytes=%d-%d", shardSize-8, shardSize-1)); r.StatusCode == http.StatusConflict {
		bug = errors.New("a reader that has no old part was refused")
	} else {
		w.expect(r, 206, pushed[shardSize-8:])
	}
	knownissue.Expect(t, bug)
}

package hfproxy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
	w.do("GET /api/models/org/model/tree/main")
	w.must(w.resumeOldPart(pushed))
	w.restart()
	w.must(w.resumeOldPart(pushed))
	w.expect(w.do("GET "+w.pinnedURL(), "Range: bytes=1000-"), 206, pushed[1000:])
}

func TestAnOpenRangeIsRefusedForAWeekAfterAChange(t *testing.T) {
	inBubble(t, func(t *testing.T, _ string, open func() *ledger) {
		l, rest := open(), resume(1, 2)
		rest.Resumes = true
		l.admit(t.Context(), begin(1, 1))
		time.Sleep(sentMemory / 2)
		for range 7 { // A steady use of the new version neither ends the week nor prolongs it.
			if !l.admit(t.Context(), begin(1, 2)) || l.admit(t.Context(), rest) {
				t.Fatal("a start is refused, or a resume is let through")
			}
			time.Sleep(24*time.Hour - time.Second)
		}
		if open().admit(t.Context(), rest) {
			t.Error("a restart has lost the change")
		}
		if time.Sleep(time.Minute); !l.admit(t.Context(), rest) {
			t.Error("the refusal outlasts its week")
		}
	})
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
	w.must(w.resumeOldPart(w.push(shardSize), "Authorization: Bearer second"))
}

func TestAStrangerNeitherLearnsNorChangesWhatPrivateFileWasSent(t *testing.T) {
	inBubble(t, func(t *testing.T, _ string, open func() *ledger) {
		l, common := open(), commonName(manifest.Hash{})
		tell := func(s sending) int {
			text, _ := json.Marshal(s)
			reply := httptest.NewRecorder()
			(&Mirror{resumes: newResumes(l.admit)}).ServeResumes(reply, httptest.NewRequestWithContext(t.Context(), "POST", resumesPath, bytes.NewReader(text)))
			return reply.Code
		}
		shared := func(s sending) sending { s.Common = common; return s }
		tell(shared(begin(1, 1))) // A job has sent it.
		if tell(shared(resume(2, 2))) != http.StatusOK || tell(sending{Name: common}) != http.StatusBadRequest {
			t.Error("a stranger can tell that the file was sent")
		}
		if tell(shared(begin(2, 2))); l.admit(t.Context(), shared(resume(3, 2))) {
			t.Error("another token can resume the old part")
		}
	})
}

// The ledger uses the real disk, so the test stands in for the power cut by cutting the tail to what was synced.
func TestAPowerCutLosesNothingThatWasSent(t *testing.T) { synctest.Test(t, cutPower) }

func cutPower(t *testing.T) {
	path := filepath.Join(t.TempDir(), "resumes")
	cut := openLedger(path)
	cut.close() // The cut comes before its next save.
	var synced int64
	cut.syncTail = func(tail *os.File) (err error) {
		synced, err = tail.Seek(0, io.SeekEnd)
		return err
	}
	s := sending{Name: manifest.Hash{1}, Version: manifest.Hash{1}, Begins: true}
	if !cut.admit(t.Context(), s) {
		t.Fatal("the first download was refused")
	}
	if err := os.Truncate(path+tailSuffix, synced); err != nil {
		t.Fatal(err)
	}

	restarted := openLedger(path)
	defer restarted.close()
	s.Version, s.Begins = manifest.Hash{2}, false
	if restarted.admit(t.Context(), s) {
		t.Error("a part of the old version can be resumed")
	}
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

func TestNoResumeJoinsAcrossAChangeOfPrivacy(t *testing.T) {
	for before, after := range map[hub.Access]hub.Access{hub.Public: hub.Private, hub.Private: hub.Public} {
		t.Run(fmt.Sprint("from ", before), func(t *testing.T) {
			w := newWorld(t, func(cfg *hub.Config, _ *timing) { cfg.Repos[0].Access, cfg.Repos[0].Tokens = before, []string{"good"} })
			old, _ := w.content(shard)
			w.expect(w.do("GET "+branchURL, goodToken, "Range: bytes=0-999"), 206, old[:1000])
			w.hub.SetAccess("org/model", after, "good")
			w.must(w.resumeOldPart(w.push(shardSize), goodToken))
		})
	}
}

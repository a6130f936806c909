package hfproxy

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// locate returns the address that a request for the branch leads to.
func (w *world) locate(method string, headers ...string) string {
	return w.do(method+" "+branchURL, headers...).Request.URL.RequestURI()
}

// moveBranch returns the new content. The daemon is restarted, so that it looks the branch up again.
func (w *world) moveBranch() string {
	w.inject(hub.Fault{Kind: hub.MoveBranch})
	w.restart()
	content, _ := w.content(shard)
	return content
}

func impatient(_ *hub.Config, t *timing) { t.chain = time.Millisecond }

func TestNoResumeWhereABranchLeadsJoinsTwoVersions(t *testing.T) {
	w := newWorld(t, impatient)
	old, _ := w.content(shard)
	first := w.locate(http.MethodHead)
	w.expect(w.do("GET "+first, "Range: bytes=0-999"), 206, old[:1000])
	content := w.moveBranch()
	for _, location := range []string{w.locate(http.MethodHead), w.locate(http.MethodGet), w.locate(http.MethodGet, "Range: bytes=0-")} {
		w.expectRefusal(w.do("GET "+location, "Range: bytes=1000-"), 409, "")
		w.expectRefusal(w.do("GET "+location, "Range: bytes=1000-1999"), 409, "")
		w.expect(w.do("GET "+location, "Range: bytes=1000-", "User-Agent: hf_hub/1.0"), 206, content[1000:])
	}
	w.expect(w.do("GET "+first, "Range: bytes=1000-"), 206, old[1000:])
}

func TestANewDownloadInPartsIsNoResume(t *testing.T) {
	w := newWorld(t, impatient)
	w.do("GET " + branchURL)
	content := w.moveBranch()
	location := w.locate(http.MethodHead)
	w.expect(w.do("GET "+location, "Range: bytes=0-999"), 206, content[:1000])
	w.expect(w.do("GET "+location, "Range: bytes=1000-1999"), 206, content[1000:2000])
	w.expect(w.do("GET "+location, "Range: bytes=2000-"), 206, content[2000:])
	w.expectRefusal(w.do("GET "+w.locate(http.MethodHead), "Range: bytes=2000-"), 409, "")

	w.expect(w.do("GET "+branchURL, "Range: bytes=0-", "User-Agent: Axel/2.17"), 206, content) // Given a 200, it takes any break for the end.
	w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=1000-1999", "User-Agent: aria2/1.36.0"), 409, "")
}

func TestNoResumeWhereABranchLeadsJoinsTheCommitsOfTwoJobs(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	hub := httptest.NewServer(http.NotFoundHandler())
	defer hub.Close()
	for _, commit := range []string{"a", "b"} {
		file := source.Entry{Path: shard, Key: source.Key{Kind: source.SHA256, Digest: manifest.Hash{commit[0]}, Size: 40}}
		listing := source.Listing{Repo: "org/model", Commit: strings.Repeat(commit, 40), Files: []source.Entry{file}}
		job, err := NewJob([]Release{{Listing: listing, Revisions: []string{"main"}}}, hub.URL, nil, "", nil)
		if err != nil {
			t.Fatal(err)
		}
		job.own.timing.chain, job.check = time.Millisecond, job.own.check
		redirect, resumed := httptest.NewRecorder(), httptest.NewRecorder()
		job.ServeHTTP(redirect, httptest.NewRequest(http.MethodHead, branchURL, nil))
		r := httptest.NewRequest(http.MethodGet, redirect.Header().Get("Location"), nil)
		r.Header.Set("Range", "bytes=10-")
		if job.ServeHTTP(resumed, r); (resumed.Code == http.StatusConflict) != (commit == "b") {
			t.Errorf("the job that holds %s answered %d", commit, resumed.Code)
		}
	}
}

func TestANewDownloadMayGoOnWhereItWasSent(t *testing.T) {
	w := newWorld(t, impatient)
	w.do("GET " + branchURL)
	content := w.moveBranch()
	w.expect(w.do("GET "+w.locate(http.MethodGet, "User-Agent: Wget/1.21"), "Range: bytes=1000-"), 206, content[1000:])
	renamed := w.do("GET "+branchURL+"?download=true", "User-Agent: Wget/1.21").Request.URL.RequestURI()
	w.expectRefusal(w.do("GET "+renamed, "Range: bytes=1000-"), 409, "")
	opened := w.locate(http.MethodGet, "User-Agent: node", "Range: bytes=0-0")
	w.expect(w.do("GET "+opened, "Range: bytes=1000-1999"), 206, content[1000:2000])
}

func TestANewDownloadInPartsOutlastsABreak(t *testing.T) {
	w := newWorld(t, impatient)
	w.do("GET " + branchURL)
	w.moveBranch()
	location := w.locate(http.MethodGet, "Range: bytes=0-")
	var bug error
	if w.do("GET "+location, "Range: bytes=1000-").StatusCode == http.StatusConflict {
		bug = errors.New("a client that has only the new version's bytes may not go on")
	}
	knownissue.Expect(t, bug)
}

func TestNoResumeAfterAPlainGetJoinsWhatAnotherMachineSent(t *testing.T) {
	w := newWorld(t, impatient)
	w.do("GET " + branchURL)
	w.restart()
	w.must(os.RemoveAll(filepath.Join(w.data, "served"))) // It was another endpoint that sent it.
	w.moveBranch()
	var bug error
	location := w.do("GET "+branchURL+"?download=true", "User-Agent: Wget/1.21").Request.URL.RequestURI()
	if w.do("GET "+location, "Range: bytes=1000-").StatusCode == http.StatusPartialContent {
		bug = errors.New("a download that began on another machine was finished with the new version")
	}
	knownissue.Expect(t, bug)
}

func TestNoDownloadInPartsJoinsItsFirstToOlderOnes(t *testing.T) {
	w := newWorld(t, impatient)
	w.do("GET "+w.locate(http.MethodHead), "Range: bytes=1000-")
	w.moveBranch()
	var bug error
	if w.do("GET "+w.locate(http.MethodHead), "Range: bytes=0-999").StatusCode == http.StatusPartialContent {
		bug = errors.New("the new version's head completed the old one's tail")
	}
	knownissue.Expect(t, bug)
}

func TestAHeadThatCompletesNothingIsSent(t *testing.T) {
	w := newWorld(t)
	w.do("GET "+branchURL, "Range: bytes=1000000-")
	content := w.moveBranch()
	for _, length := range []int{1, 100_001} {
		w.expect(w.do("GET "+branchURL, fmt.Sprint("Range: bytes=0-", length-1)), 206, content[:length])
	}
	w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=0-999999"), 409, "")
}

func TestNoResumeJoinsAVersionThatOnlyAListingRemembers(t *testing.T) {
	w := newWorld(t, impatient)
	old, _ := w.content(shard)
	w.expect(w.do("GET "+branchURL, "Range: bytes=1000-"), 206, old[1000:]) // The branch has never moved.
	w.restart()
	w.must(os.RemoveAll(filepath.Join(w.data, "served"))) // It was another endpoint that sent it.
	content := w.moveBranch()
	for range 2 { // That somebody has begun the new version here changes nothing.
		w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=1000-"), 409, "")
		w.expectRefusal(w.do("GET "+w.locate(http.MethodHead), "Range: bytes=1000-"), 409, "")
		w.expect(w.do("GET "+branchURL), 200, content)
	}
}

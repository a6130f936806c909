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
	w.expect(w.do("GET "+renamed, "Range: bytes=1000-"), 206, content[1000:])
	if status := w.resumeAsWget("Wget/1.21"); status != http.StatusConflict {
		t.Errorf("a resume under the new name got %d", status)
	}
	opened := w.locate(http.MethodGet, "User-Agent: node", "Range: bytes=0-0")
	w.expect(w.do("GET "+opened, "Range: bytes=1000-1999"), 206, content[1000:2000])
}

// resumeAsWget does what "wget -c --trust-server-names" does with a query, if it has a part. It names the file after each
// address that it is sent to, so it finds the part at the first that has no query.
func (w *world) resumeAsWget(agent string) (status int) {
	r, err := http.NewRequestWithContext(w.Context(), http.MethodGet, w.url+branchURL+"?download=true", nil)
	w.must(err)
	r.Header = http.Header{"User-Agent": {agent}, "Accept": {"*/*"}, "Accept-Encoding": {"identity"}, "Connection": {"Keep-Alive"}}
	client := http.Client{CheckRedirect: func(next *http.Request, _ []*http.Request) error {
		if next.URL.RawQuery == "" {
			next.Header.Set("Range", "bytes=1000-")
		}
		return nil
	}}
	resp, err := client.Do(r)
	w.must(err)
	w.must(resp.Body.Close())
	return resp.StatusCode
}

// changedElsewhere leaves the machine knowing of an old version that it has not sent. It returns the new content.
func (w *world) changedElsewhere() string {
	w.do("GET " + branchURL)
	w.restart()
	w.must(os.RemoveAll(filepath.Join(w.data, "served"))) // It was another endpoint that sent it.
	return w.moveBranch()
}

func TestANewDownloadInPartsOutlastsABreak(t *testing.T) {
	w := newWorld(t, impatient)
	w.do("GET " + branchURL)
	content := w.moveBranch()
	axel, wget := w.locate(http.MethodGet, "Range: bytes=0-"), w.locate(http.MethodHead)
	w.do("GET "+axel, "Range: bytes=0-1999")
	w.expectRefusal(w.do("GET "+axel, "Range: bytes=3000-3999"), 409, "") // It may have an older part before that.
	w.do("GET "+axel, fmt.Sprint("Range: bytes=2000-", shardSize-1))
	w.do("GET "+wget, "User-Agent: Wget/1.21")
	for range 2 {
		w.expect(w.do("GET "+axel, "Range: bytes=3000-3999"), 206, content[3000:4000])
		w.expect(w.do("GET "+wget, "Range: bytes=1000-"), 206, content[1000:])
		w.restart()
	}
}

func TestANewDownloadByAriaOutlastsABreak(t *testing.T) {
	w := newWorld(t, impatient)
	w.do("GET " + branchURL)
	w.moveBranch()
	w.do("GET "+branchURL, "User-Agent: aria2/1.36.0")
	var bug error
	if w.do("GET "+branchURL, "User-Agent: aria2/1.36.0", "Range: bytes=1000-").StatusCode == http.StatusConflict {
		bug = errors.New("a client that has only the new version's bytes may not go on")
	}
	knownissue.Expect(t, bug)
}

// Axel gives up only if its first request is refused, so it can be told of a resume only then.
func TestAxelIsToldInTimeThatItMayNotResume(t *testing.T) {
	w := newWorld(t, impatient)
	w.do("GET " + branchURL)
	w.moveBranch()
	first := w.do("GET "+branchURL, "User-Agent: Axel/2.17", "Range: bytes=0-")
	var bug error
	if first.StatusCode == http.StatusPartialContent &&
		w.do("GET "+first.Request.URL.RequestURI(), "User-Agent: Axel/2.17", "Range: bytes=1000-1999").StatusCode == http.StatusConflict {
		bug = errors.New("only a request that it repeats for ever was refused")
	}
	knownissue.Expect(t, bug)
}

func TestNoResumeAfterAPlainGetJoinsWhatAnotherMachineSent(t *testing.T) {
	w := newWorld(t, impatient)
	w.changedElsewhere()
	for _, agent := range []string{"Wget/1.21", "Mozilla"} {
		if status := w.resumeAsWget(agent); status != http.StatusConflict {
			t.Errorf("wget as %s got %d", agent, status)
		}
	}
	for _, location := range []string{w.locate(http.MethodGet), w.locate(http.MethodGet, "Range: bytes=0-")} {
		w.expectRefusal(w.do("GET "+location, "Range: bytes=1000-"), 409, "")
		w.expectRefusal(w.do("GET "+location, "Range: bytes=1000-1999"), 409, "")
	}
	const aria = "Want-Digest: SHA-512;q=1, SHA-256;q=1, SHA;q=0.1"
	w.expectRefusal(w.do("GET "+branchURL, "User-Agent: Mozilla", aria, "Range: bytes=1000-1999"), 409, "")
}

func TestOnlyWgetPassesForItAndOnlyUnderTheFilesOwnName(t *testing.T) {
	w := newWorld(t)
	const wget, aria = "User-Agent: Wget/1.21", "Want-Digest: SHA-512;q=1, SHA-256;q=1, SHA;q=0.1"
	if location := w.locate(http.MethodGet, wget, aria); !strings.Contains(location, passParameter) {
		t.Errorf("aria2c was sent to %s", location)
	}
	const branch = "/org/model/resolve/main/"
	last := w.do("GET "+branch+"onnx%2Fa%20b%231.onnx", wget).Request.Response.Request.URL.RequestURI()
	if last != branch+"onnx/a%20b%231.onnx" {
		t.Errorf("wget last looked for a part under %s", last)
	}
}

func TestNoResumeAfterAFirstByteJoinsTwoVersions(t *testing.T) {
	w := newWorld(t, impatient)
	content := w.changedElsewhere()
	location, tail := w.locate(http.MethodGet, "User-Agent: node", "Range: bytes=0-0"), fmt.Sprint("Range: bytes=1000-", shardSize-1)
	w.expectRefusal(w.do("GET "+location, "Range: bytes=1000-"), 409, "")
	w.expectRefusal(w.do("GET "+location, tail), 409, "")
	w.do("GET "+location, "Range: bytes=0-") // It starts over, and its connection breaks.
	w.expect(w.do("GET "+location, "Range: bytes=1000-"), 206, content[1000:])

	opened := w.locate(http.MethodGet, "User-Agent: node", "Range: bytes=0-0", "Accept: application/vnd.xet-fileinfo+json, */*")
	w.expect(w.do("GET "+opened, tail), 206, content[1000:])
}

func TestNoSliceCompletesAnotherVersion(t *testing.T) {
	w := newWorld(t, impatient)
	open := func() string { return w.locate(http.MethodGet, "User-Agent: node", "Range: bytes=0-0") }
	w.do("GET "+open(), "Range: bytes=0-999")
	w.do("GET "+open(), "Range: bytes=2000-")
	w.moveBranch()
	var bug error
	if w.do("GET "+open(), "Range: bytes=1000-1999").StatusCode == http.StatusPartialContent {
		bug = errors.New("a slice of the new version filled the gap in the old one")
	}
	knownissue.Expect(t, bug)
}

func TestNoResumeUnderAnotherTokenJoinsWhatNoListingRemembers(t *testing.T) {
	w := newWorld(t, func(cfg *hub.Config, _ *timing) {
		cfg.Repos[0].Access, cfg.Repos[0].Tokens = hub.Private, []string{"first", "second"}
	})
	w.do("GET "+branchURL, "Authorization: Bearer first")
	w.stop()
	served := filepath.Join(w.data, "served")
	pages, _ := filepath.Glob(filepath.Join(served, strings.Repeat("[0-9a-f]", 32)))
	for _, page := range pages { // It was a job's endpoint, or another machine's, that sent it.
		w.must(os.Remove(page))
	}
	w.data = t.TempDir() // The listing has been removed.
	w.must(os.Rename(served, filepath.Join(w.data, "served")))
	w.moveBranch()
	w.expectRefusal(w.do("GET "+branchURL, "Authorization: Bearer second", "Range: bytes=1000-"), 409, "")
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

// overtaken returns an address that the branch led to before it moved, as a long job's does. Another machine has sent the later version.
func (w *world) overtaken() string {
	location := w.locate(http.MethodHead)
	w.moveBranch()
	w.do("GET " + branchURL)
	w.restart()
	w.must(os.RemoveAll(filepath.Join(w.data, "served")))
	return location
}

func TestNoResumeJoinsALaterVersion(t *testing.T) {
	w := newWorld(t, impatient)
	location := w.overtaken()
	w.expectRefusal(w.do("GET "+location, "Range: bytes=1000-"), 409, "")
}

func TestNoResumeJoinsALaterVersionWhereTheEarlierWasSent(t *testing.T) {
	w := newWorld(t, impatient)
	location := w.overtaken()
	w.do("GET " + location)
	var bug error
	if w.do("GET "+location, "Range: bytes=1000-").StatusCode == http.StatusPartialContent {
		bug = errors.New("a download of the later version was finished with the earlier one")
	}
	knownissue.Expect(t, bug)
}

func TestANewDownloadInAJobOutlastsABreak(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	old, present := strings.Repeat("a", 40), strings.Repeat("b", 40)
	getInJob(t, old, "the job's", "bytes=0-", "Axel/2.17")
	getInJob(t, present, "the job's", "bytes=0-39", "Axel/2.17")
	var bug error
	if status, _ := getInJob(t, present, "the job's", "bytes=10-39", "Axel/2.17"); status == http.StatusConflict {
		bug = errors.New("a client that has only the new version's bytes may not go on")
	}
	knownissue.Expect(t, bug)
}

func TestWgetsHeadersAloneEarnNoTrustWhereAnotherVersionWasSent(t *testing.T) {
	w := newWorld(t, impatient)
	w.do("GET " + branchURL)
	w.moveBranch()
	location := w.locate(http.MethodGet, "User-Agent: Mozilla", "Accept: */*", "Accept-Encoding: identity", "Connection: Keep-Alive")
	if !strings.Contains(location, passParameter) {
		t.Errorf("it was sent to %s", location)
	}
}

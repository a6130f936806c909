package hfproxy

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// getInJob starts a job that holds a private commit as main, and asks its endpoint for a file, whose content is that commit.
func getInJob(t *testing.T, commit, token, span string, agent ...string) (status int, body string) {
	t.Helper()
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(path.Base(path.Dir(r.URL.Path))))
	}))
	defer hub.Close()
	file := source.Entry{Path: "model.bin", Key: source.Key{Kind: source.SHA256, Digest: manifest.Hash{commit[0]}, Size: 40}}
	listing := source.Listing{Repo: "org/model", Commit: commit, Private: true, Files: []source.Entry{file}}
	job, err := NewJob([]Release{{Listing: listing, Revisions: []string{"main"}, Token: "the job's"}}, hub.URL, nil, "",
		func(context.Context, string) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	endpoint := httptest.NewServer(job)
	defer endpoint.Close()
	r, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, endpoint.URL+"/org/model/resolve/main/model.bin", nil)
	r.Header = http.Header{"Authorization": {"Bearer " + token}, "Range": {span}, "User-Agent": agent}
	resp, err := endpoint.Client().Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text)
}

func TestNoResumeJoinsTheCommitsOfTwoJobs(t *testing.T) {
	old, moved := strings.Repeat("a", 40), strings.Repeat("b", 40)
	for _, token := range []string{"the job's", "another"} {
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		for _, step := range []struct {
			commit, span string
			want         int
		}{{old, "bytes=0-9", 206}, {old, "bytes=10-", 206}, {moved, "bytes=10-", 409}, {moved, "bytes=0-", 206}} {
			if got, body := getInJob(t, step.commit, token, step.span); got != step.want || got == 206 && body[0] != step.commit[0] {
				t.Errorf("with %s token, %+v got %d, %s", token, step, got, body)
			}
		}
	}
}

func TestAJobPassesOnTheRefusalOfAListing(t *testing.T) {
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }))
	defer hub.Close()
	held := Release{Listing: source.Listing{Repo: "org/model", Commit: strings.Repeat("a", 40)}, Revisions: []string{"main"}}
	job, err := NewJob([]Release{held}, hub.URL, nil, "", func(context.Context, string) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	got := httptest.NewRecorder()
	if job.ServeHTTP(got, httptest.NewRequest(http.MethodGet, "/api/models/org/other/revision/main", nil)); got.Code != http.StatusUnauthorized {
		t.Errorf("got %d, %s", got.Code, got.Body)
	}
}

func TestAJobThatCanRecordNothingResumesNothing(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", "/dev/null")
	for span, served := range map[string]bool{"bytes=0-": true, "bytes=8-19": true, "bytes=10-": false} {
		if got, body := getInJob(t, strings.Repeat("a", 40), "the job's", span); (got == http.StatusPartialContent) != served {
			t.Errorf("%s got %d, %s", span, got, body)
		}
	}
}

func TestNoResumeJoinsWhatTwoEndpointsOfAMachineHaveSent(t *testing.T) {
	w := newWorld(t)
	routes := http.NewServeMux()
	routes.HandleFunc(ResumesPattern, w.mirror.ServeResumes)
	daemon := httptest.NewServer(routes)
	defer daemon.Close()
	inJob := func(home, path, span string) int { // It holds a version that the hub does not have, and has a home of its own.
		listing := source.Listing{Repo: "org/model", Commit: strings.Repeat("a", 40), Files: []source.Entry{
			{Path: path, Key: source.Key{Kind: source.SHA256, Size: 100}},
		}}
		job, err := NewJob([]Release{{Listing: listing, Revisions: []string{"main"}}}, w.front.URL, func(ctx context.Context) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", daemon.Listener.Addr().String())
		}, "", nil)
		w.must(err)
		job.own.ledger, job.own.timing.report = NewLedger(home), time.Minute
		r, got := httptest.NewRequest(http.MethodGet, "/org/model/resolve/main/"+path, nil), httptest.NewRecorder()
		r.Header.Set("Range", span)
		job.ServeHTTP(got, r)
		return got.Code
	}
	w.do("GET " + branchURL)
	if got := inJob(t.TempDir(), shard, "bytes=10-"); got != http.StatusConflict {
		t.Errorf("a job resumed what the daemon had begun: %d", got)
	}
	if got := inJob("/dev/null/home", shard, "bytes=10-99"); got != http.StatusConflict {
		t.Errorf("a job with no home finished what the daemon had begun: %d", got)
	}
	inJob(t.TempDir(), "config.json", "bytes=0-")
	w.expectRefusal(w.do("GET /org/model/resolve/main/config.json", "Range: bytes=10-"), 409, "")
	w.expectRefusal(w.do("GET /org/model/resolve/main/config.json", "Range: bytes=10-19"), 206, "")
}

func TestALedgerThatAnyoneCanWriteToIsBounded(t *testing.T) {
	l := NewLedger(t.TempDir())
	l.most = 1
	for version := range maxVersions + 2 {
		if _, err := l.Admit("one", strconv.Itoa(version), Whole, 0); err != nil {
			t.Fatal(err)
		}
	}
	p, _ := read(l.Path("one"))
	if _, err := l.Admit("two", "0", Whole, 0); err == nil || len(p) > maxVersions+1 {
		t.Errorf("a page has %d versions, and another name gave %v", len(p), err)
	}
}

func TestNoClosedRangeJoinsWhatAJobAndTheDaemonHaveSent(t *testing.T) {
	w := newWorld(t)
	job := &exchange{Mirror: &Mirror{machine: w.mirror.machine, ledger: NewLedger(t.TempDir())}, r: httptest.NewRequest(http.MethodGet, "/", nil)}
	earlier := source.Entry{Path: "config.json", Key: source.Key{Kind: source.SHA256, Size: 100}}
	w.must(job.newTransfer(source.Target{Repo: "org/model", Revision: "main"}, source.Listing{}, earlier).admit(""))
	w.expectRefusal(w.do("GET /org/model/resolve/main/config.json", "Range: bytes=50-99"), 409, "")
	w.expectRefusal(w.do("GET /org/model/resolve/main/config.json", "Range: bytes=50-99", "User-Agent: hf_hub/1.0"), 206, "")
}

func TestNoResumeJoinsTwoVersionsHoweverLongAgoTheFirstWasSent(t *testing.T) {
	w := newWorld(t)
	w.do("GET " + branchURL)
	w.inject(hub.Fault{Kind: hub.MoveBranch})
	w.restart()
	nextYear := func() time.Time { return time.Now().AddDate(1, 0, 0) }
	w.mirror.ledger.now, w.mirror.machine.now = nextYear, nextYear
	w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=1000-"), 409, "")
}

func TestNoRangeJoinsWhatThisMachineHasNoRecordOf(t *testing.T) {
	w := newWorld(t)
	w.do("GET " + branchURL)
	w.inject(hub.Fault{Kind: hub.MoveBranch})
	w.stop()
	w.data = t.TempDir() // This is another machine.
	w.start()
	var bug error
	if w.do("GET "+branchURL, "Range: bytes=1000-").StatusCode == http.StatusPartialContent {
		bug = errors.New("a download that began on another machine was finished with the new version")
	}
	knownissue.Expect(t, bug)
}

func TestALaterJobMayReadAFootersRange(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	for _, commit := range []string{strings.Repeat("a", 40), strings.Repeat("b", 40)} {
		if got, body := getInJob(t, commit, "the job's", "bytes=30-39", "datasets/4.0; hf_hub/1.0"); got != 206 || body != commit[30:] {
			t.Errorf("got %d, %s", got, body)
		}
	}
}

package hfproxy

import (
	"context"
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
)

// getInJob starts a job that holds a private commit as main, and asks its endpoint for a file, whose content is that commit.
func getInJob(t *testing.T, commit, token, span string) (status int, body string) {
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
	r.Header = http.Header{"Authorization": {"Bearer " + token}, "Range": {span}}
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
	inJob := func(path, span string) int { // It holds a version that the hub does not have, and has a home of its own.
		listing := source.Listing{Repo: "org/model", Commit: strings.Repeat("a", 40), Files: []source.Entry{
			{Path: path, Key: source.Key{Kind: source.SHA256, Size: 100}},
		}}
		job, err := NewJob([]Release{{Listing: listing, Revisions: []string{"main"}}}, w.front.URL, func(ctx context.Context) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", daemon.Listener.Addr().String())
		}, "", nil)
		w.must(err)
		job.own.ledger = NewLedger(t.TempDir())
		r, got := httptest.NewRequest(http.MethodGet, "/org/model/resolve/main/"+path, nil), httptest.NewRecorder()
		r.Header.Set("Range", span)
		job.ServeHTTP(got, r)
		return got.Code
	}
	w.do("GET " + branchURL)
	if got := inJob(shard, "bytes=10-"); got != http.StatusConflict {
		t.Errorf("a job resumed what the daemon had begun: %d", got)
	}
	inJob("config.json", "bytes=0-")
	w.expectRefusal(w.do("GET /org/model/resolve/main/config.json", "Range: bytes=10-"), 409, "")
	w.expectRefusal(w.do("GET /org/model/resolve/main/config.json", "Range: bytes=90-99"), 206, "")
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

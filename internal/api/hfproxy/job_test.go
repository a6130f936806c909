package hfproxy

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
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
	defer job.Close()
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

func TestAJobPassesOnTheRefusalOfAListing(t *testing.T) {
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }))
	defer hub.Close()
	held := Release{Listing: source.Listing{Repo: "org/model", Commit: strings.Repeat("a", 40)}, Revisions: []string{"main"}}
	job, err := NewJob([]Release{held}, hub.URL, nil, "", func(context.Context, string) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	defer job.Close()
	got := httptest.NewRecorder()
	if job.ServeHTTP(got, httptest.NewRequest(http.MethodGet, "/api/models/org/other/revision/main", nil)); got.Code != http.StatusUnauthorized {
		t.Errorf("got %d, %s", got.Code, got.Body)
	}
}

func TestAJobWithNoHomeStillResumes(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", "/dev/null")
	if got, body := getInJob(t, strings.Repeat("a", 40), "the job's", "bytes=10-"); got != http.StatusPartialContent {
		t.Errorf("got %d, %s", got, body)
	}
}

func TestAJobMayWriteThoughItsUserHasSetTheDaemonsEndpoint(t *testing.T) {
	w := newWorld(t)
	w.mirror.writesFrom = nil
	w.routes.HandleFunc("POST /api/models/org/results/commit/main", func(http.ResponseWriter, *http.Request) {})
	socket := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", socket)
	w.must(err)
	forJobs := &httptest.Server{Listener: listener, Config: &http.Server{Handler: w.mirror}}
	forJobs.Start()
	defer forJobs.Close()
	another := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.WriteHeader(http.StatusAccepted)
		}
		_, _ = io.WriteString(w, "another")
	}))
	defer another.Close()
	for users, want := range map[string]int{w.url: http.StatusOK, another.URL: http.StatusAccepted} {
		dial := func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "unix", socket) }
		job, err := NewJob(nil, w.front.URL, dial, users, func(context.Context, string) error { return nil })
		w.must(err)
		got := httptest.NewRecorder()
		if job.ServeHTTP(got, httptest.NewRequest(http.MethodPost, "/api/models/org/results/commit/main", nil)); got.Code != want {
			t.Errorf("with HF_ENDPOINT=%s: got %d, %s", users, got.Code, got.Body)
		}
	}
}

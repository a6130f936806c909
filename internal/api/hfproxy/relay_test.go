package hfproxy

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/web"
)

const goodToken = "Authorization: Bearer good"

// echo makes the hub answer a pattern with what it was sent.
func (w *world) echo(pattern string) {
	w.routes.HandleFunc(pattern, func(rw http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		fmt.Fprintf(rw, "%s %s [%s] [%s] %s", r.Method, r.RequestURI, r.Header.Get("Authorization"), r.Header.Get("Cookie"), body)
	})
}

// answer makes the hub answer a pattern with a status and headers such as "Location: /path".
func (w *world) answer(pattern string, status int, headers ...string) {
	w.routes.HandleFunc(pattern, func(rw http.ResponseWriter, _ *http.Request) {
		for _, header := range headers {
			name, value, _ := strings.Cut(header, ": ")
			rw.Header().Add(name, value)
		}
		rw.WriteHeader(status)
	})
}

// record makes one request from an address, and follows no redirect.
func (w *world) record(from, method, target string) *httptest.ResponseRecorder {
	r := httptest.NewRequestWithContext(w.Context(), method, target, strings.NewReader(""))
	r.RemoteAddr = from
	got := httptest.NewRecorder()
	w.mirror.ServeHTTP(got, r)
	return got
}

func TestTheRestOfTheHubIsRelayedAsTheCaller(t *testing.T) {
	w := newWorld(t)
	for _, line := range []string{
		"GET /api/whoami-v2", "GET /api/models/org/model/refs", "GET /api/models/gpt2/refs", "GET /api/models",
		"GET /api/organizations/org/overview", "GET /api/kernels/org/kernel/refs", "GET /v2/org/model/manifests/Q4",
		"GET /api/models/org/model/xet-write-token/main", "POST /api/models/org/model/commit/refs%2Fpr%2F1",
		"PUT /api/models/org/model/settings", "DELETE /api/repos/delete",
	} {
		w.echo(line)
		w.expect(w.do(line+"?a=b%20c", goodToken, "Cookie: local=1", "Body: text"), 200, line+"?a=b%20c [Bearer good] [] text")
		w.expect(w.do(line), 200, line+" [] [] ")
	}
}

func TestARelayedRequestGoesOnlyToTheHub(t *testing.T) {
	w := newWorld(t)
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the node called another server")
	}))
	defer elsewhere.Close()
	w.answer("/away", http.StatusFound, "Location: "+elsewhere.URL)
	w.answer("/renamed", http.StatusTemporaryRedirect, "Location: "+w.front.URL+"/org/model/resolve/main/x")
	w.answer("/api/models", http.StatusOK, `Link: <https://huggingface.co/api/models?cursor=2>; rel="next"`)
	for _, c := range []struct{ path, header, want string }{
		{"/away", "Location", elsewhere.URL},
		{"/renamed", "Location", "/org/model/resolve/main/x"},
		{"/api/models", "Link", "<" + elsewhere.URL + `/api/models?cursor=2>; rel="next"`}, // the caller's name for us
	} {
		if got := w.record("127.0.0.1:1", http.MethodGet, elsewhere.URL+c.path).Header().Get(c.header); got != c.want {
			t.Errorf("%s: %s is %q, want %q", c.path, c.header, got, c.want)
		}
	}
}

func TestBodiesAreStreamedBothWays(t *testing.T) {
	w := newWorld(t)
	arrived := make(chan struct{})
	w.routes.HandleFunc("POST /upload", func(rw http.ResponseWriter, r *http.Request) {
		bufio.NewReader(r.Body).ReadString('\n')
		close(arrived)
		io.Copy(io.Discard, r.Body)
		io.WriteString(rw, "the first line of the answer\n")
		http.NewResponseController(rw).Flush()
		<-r.Context().Done()
	})
	body, upload := io.Pipe()
	go func() {
		io.WriteString(upload, "the first line\n")
		select {
		case <-arrived:
			upload.Close()
		case <-time.After(time.Minute):
			upload.CloseWithError(io.ErrNoProgress)
		}
	}()
	resp, err := (&http.Client{Transport: web.Client.Transport, Timeout: time.Minute}).Post(w.url+"/upload", "text/plain", body)
	w.must(err)
	defer resp.Body.Close()
	_, err = bufio.NewReader(resp.Body).ReadString('\n')
	w.must(err)
}

func TestWritesAreRelayedOnlyForAllowedCallers(t *testing.T) {
	w := newWorld(t)
	w.mirror.writesFrom = []netip.Prefix{netip.MustParsePrefix("10.42.0.0/16")}
	const commit, xet = "/api/models/org/model/commit/main", "/api/models/org/model/xet-write-token/main"
	const bucket = "/api/buckets/org/name/"
	for _, path := range []string{commit, xet, "/api/whoami-v2", "/oauth/token", bucket + "paths-info", "/org/model.git/git-upload-pack"} {
		w.echo(path)
	}
	for _, c := range []struct {
		from, method, path string
		want               int
	}{
		{"127.0.0.1:1", "POST", commit, 403},
		{"[::1]:1", "POST", commit, 403},
		{"127.0.0.1:1", "POST", "/oauth/token", 200},
		{"10.43.0.1:1", "POST", "/oauth/token", 403},
		{"10.43.0.1:1", "POST", bucket + "paths-info", 200},
		{"10.43.0.1:1", "POST", bucket + "batch", 403},
		{"10.43.0.1:1", "POST", "/org/model.git/git-upload-pack", 200},
		{"10.43.0.1:1", "POST", "/org/model.git/git-receive-pack", 403},
		{"[::ffff:10.42.3.4]:1", "POST", commit, 200},
		{"10.43.0.1:1", "POST", commit, 403},
		{"10.43.0.1:1", "DELETE", commit, 403},
		{"10.43.0.1:1", "GET", xet, 403},
		{"10.43.0.1:1", "GET", "/api/whoami-v2", 200},
		{"10.43.0.1:1", "POST", "/api/models/org/model/paths-info/main", 200},
	} {
		if got := w.record(c.from, c.method, c.path).Code; got != c.want {
			t.Errorf("%s %s from %s: got %d, want %d", c.method, c.path, c.from, got, c.want)
		}
	}
}

func TestAWriterReadsItsOwnCommit(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.branch = time.Hour })
	w.routes.HandleFunc("POST /api/models/org/model/commit/main", func(http.ResponseWriter, *http.Request) {
		w.inject(hub.Fault{Kind: hub.MoveBranch, Repo: "org/model"})
	})
	for range 3 {
		content, _ := w.content("config.json")
		w.expect(w.do("GET /org/model/resolve/main/config.json"), 200, content)
		w.expect(w.do("POST /api/models/org/model/commit/main", goodToken), 200, "")
	}
}

func TestNoAnswerLeadsRoundTheSwarm(t *testing.T) {
	w := newWorld(t)
	w.echo("/api/{kind}/org/{name}/xet-read-token/main")
	w.echo("/org/model.git/info/lfs/objects/batch")
	for _, repo := range []string{"models/org/model", "datasets/org/data", "kernels/org/kernel"} {
		w.expectRefusal(w.do("GET /api/"+repo+"/xet-read-token/main"), 404, "")
		file := w.do("GET /" + strings.TrimPrefix(repo, "models/") + "/resolve/main/" + shard)
		if len(file.body) != shardSize || "http://"+file.Request.URL.Host != w.url {
			t.Errorf("%s: %d bytes came from %s", repo, len(file.body), file.Request.URL)
		}
		for _, r := range []response{ // The last two are relayed.
			file,
			w.do("GET /api/" + repo + "/tree/main?expand=True"),
			w.do("POST /api/"+repo+"/paths-info/main", "Content-Type: application/x-www-form-urlencoded",
				"Body: expand=True&paths="+shard),
		} {
			text := fmt.Sprint(r.Header)
			if r != file {
				text += r.body
			}
			if r.StatusCode != http.StatusOK || r.Header.Get(incompleteHeader) != "" || strings.Contains(strings.ToLower(text), "xet") {
				t.Errorf("%s: %s %s", r.Request.URL, r.Status, text)
			}
		}
	}
	const batch = "POST /org/model.git/info/lfs/objects/batch"
	w.expectRefusal(w.do(batch, `Body: {"operation":"download"}`), 403, "")
	w.expect(w.do(batch, `Body: {"operation":"upload"}`), 200, batch+` [] [] {"operation":"upload"}`)

	content, sum := w.content(shard)
	w.expect(w.do("GET /v2/org/model/blobs/sha256:"+sum), 200, content)
	if sent := w.hub.Sent(site); sent != 3*shardSize {
		t.Errorf("the hub sent %d bytes for three files of %d", sent, shardSize)
	}
}

func TestABare401MeansAMissingRepository(t *testing.T) {
	w := newWorld(t)
	w.answer("/api/models/org/absent/", http.StatusUnauthorized)
	w.answer("/api/models/org/absent", http.StatusUnauthorized)
	w.answer("/api/models/org/revoked/", http.StatusUnauthorized, "X-Error-Message: "+invalidToken)
	w.expectRefusal(w.do("GET /api/models/org/absent"), 401, "RepoNotFound")
	w.expectRefusal(w.do("GET /api/models/org/absent/refs"), 401, "RepoNotFound")
	w.expectRefusal(w.do("HEAD /org/absent/resolve/main/config.json"), 401, "RepoNotFound")
	w.expectRefusal(w.do("GET /api/models/org/revoked/revision/main", goodToken), 401, "")
}

func TestTheHubsDescriptionOutlastsAnOutage(t *testing.T) {
	w := newWorld(t)
	hasTags := func(path string) response {
		r := w.do("GET /api/models/org/model" + path)
		if !strings.Contains(r.body, `"tags":["base_model:mistralai/x"]`) {
			t.Errorf("%s: got %s", r.Request.URL, r.body)
		}
		return r
	}
	hasTags("")
	before := w.requests()
	hasTags("/revision/" + w.head().Commit + "?expand=tags")
	if w.requests() != before {
		t.Error("the description was not kept with the listing")
	}
	w.do("GET " + w.pinnedURL())
	w.inject(hub.Fault{Kind: hub.Outage})
	w.restart()
	if r := hasTags(""); r.Header.Get(rememberedHeader) == "" || r.Header.Get(incompleteHeader) != "" {
		t.Errorf("from memory: %v", r.Header)
	}
	if r := hasTags("?securityStatus=true"); r.Header.Get(incompleteHeader) == "" {
		t.Error("an answer without what was asked for is not marked")
	}

	const refs = "GET /api/models/org/model/refs"
	w.expectRefusal(w.do(refs), 502, "")
	if r := w.do(refs, "User-Agent: llama-cpp/b9000"); !strings.Contains(r.body, `"targetCommit":"`+w.head().Commit) {
		t.Errorf("llama.cpp got %s", r.body)
	}
}

func TestARefusalThatIsOnlyRelayedIsRemembered(t *testing.T) {
	const file = "GET /org/private/resolve/main/config.json"
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.detail = time.Minute })
	w.expectRefusal(w.do(file, goodToken), 200, "")
	w.restart()
	w.hub.SetAccess("org/private", hub.Private)
	w.answer("/api/models/org/private/refs", http.StatusUnauthorized)
	w.do("GET /api/models/org/private/refs", goodToken)
	w.inject(hub.Fault{Kind: hub.Outage})
	w.timing.lookup = 8 * time.Second // Memory answers after three.
	w.restart()
	w.expectRefusal(w.do(file, goodToken), 503, "")
}

func TestRelayedRefusalsShareALookup(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.branch = time.Hour })
	w.answer("/api/models/org/model/discussions", http.StatusForbidden)
	var lookups atomic.Int32
	w.routes.HandleFunc("/api/models/org/model/revision/", func(rw http.ResponseWriter, r *http.Request) {
		lookups.Add(1)
		w.behind.ServeHTTP(rw, r)
	})
	const requests = 40
	for range requests {
		w.expectRefusal(w.do("GET /api/models/org/model/discussions"), 403, "")
	}
	if got := lookups.Load(); got >= requests/2 {
		t.Errorf("%d refusals cost %d lookups", requests, got)
	}
}

func TestARegistrysRefusalIsFollowedByTwoLookups(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, timing *timing) { timing.branch = time.Second })
	w.answer("/v2/org/model/manifests/latest", http.StatusUnauthorized)
	var first, last atomic.Int64
	w.routes.HandleFunc("/api/models/org/model/revision/", func(rw http.ResponseWriter, r *http.Request) {
		first.CompareAndSwap(0, time.Now().UnixNano())
		last.Store(time.Now().UnixNano())
		w.behind.ServeHTTP(rw, r)
	})
	// The second covers the refusals that come just after the first.
	for began := time.Now(); time.Duration(last.Load()-first.Load()) < time.Second; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the repository was not looked up at once, and again later")
		} else if first.Load() == 0 {
			w.do("GET /v2/org/model/manifests/latest")
		}
	}
}

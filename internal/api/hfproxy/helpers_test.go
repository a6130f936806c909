package hfproxy

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/web"
)

const (
	site      = "here"
	shard     = "model.safetensors"
	shardSize = 2<<20 + 7
	branchURL = "/org/model/resolve/main/" + shard
)

var modelFiles = []hub.File{
	{Path: "config.json", Size: 100, Plain: true},
	{Path: "empty", Plain: true},
	{Path: shard, Size: shardSize},
	{Path: "onnx/a b#1.onnx", Size: 1000},
}

// world is a hub, and a real node with a mirror of it.
type world struct {
	*testing.T
	hub    *hub.Hub
	data   string
	timing timing
	node   node.Config

	url    string
	mirror *Mirror
	stop   func()

	// front is the hub's address as the node knows it. It passes requests on to the lab's hub, unless they are for
	// a pattern that the test has added to routes.
	front  *httptest.Server
	routes *http.ServeMux
	behind http.Handler
}

func newWorld(t *testing.T, adjust ...func(*hub.Config, *timing)) *world {
	t.Parallel()
	w := &world{T: t, data: t.TempDir(), timing: usualTiming}
	cfg := hub.Config{Sites: []hub.Site{{Name: site}}, Repos: []hub.Repo{
		{Name: "org/model", Files: modelFiles, Info: map[string]any{"tags": []string{"base_model:mistralai/x"}}},
		{Name: "datasets/org/data", Files: modelFiles},
		{Name: "kernels/org/kernel", Files: modelFiles},
		{Name: "gpt2", Files: modelFiles[:1]},
		{Name: "org/private", Files: modelFiles, Access: hub.Private, Tokens: []string{"good"}},
		{Name: "org/gated", Files: modelFiles, Access: hub.Gated, Tokens: []string{"good"}},
	}}
	for _, f := range adjust {
		f(&cfg, &w.timing)
	}
	var err error
	w.hub, err = hub.Start(cfg)
	w.must(err)
	t.Cleanup(w.hub.Close)
	lab, err := url.Parse(w.hub.URL(site))
	w.must(err)
	proxy := httputil.NewSingleHostReverseProxy(lab)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	w.behind = proxy
	w.routes = http.NewServeMux()
	w.routes.Handle("/", proxy)
	w.front = httptest.NewServer(w.routes)
	t.Cleanup(w.front.Close)
	w.start()
	return w
}

func (w *world) start() {
	w.node.Data, w.node.Hub = w.data, w.front.URL
	n, err := node.Open(w.node)
	w.must(err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- n.Run(ctx) }()
	m := New(n, Config{Data: w.data, Hub: w.front.URL, WritesFrom: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}})
	m.timing = w.timing
	w.mirror = m
	server := httptest.NewServer(m)
	w.url, w.stop = server.URL, sync.OnceFunc(func() {
		server.CloseClientConnections()
		server.Close()
		m.Close()
		cancel()
		w.must(<-done)
	})
	w.Cleanup(w.stop)
}

func (w *world) restart() {
	w.stop()
	w.start()
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) inject(f hub.Fault) (lift func()) {
	lift, err := w.hub.Inject(f)
	w.must(err)
	return lift
}

func (w *world) head() history.Release {
	versions := w.hub.Versions("org/model", hub.DefaultBranch)
	return versions[len(versions)-1]
}

func (w *world) pinnedURL() string { return "/org/model/resolve/" + w.head().Commit + "/" + shard }

// content returns what the branch has at a path now, and its SHA-256.
func (w *world) content(path string) (content, sum string) {
	for _, f := range w.head().Files {
		if f.Path == path {
			all, _ := io.ReadAll(w.hub.Open(f.SHA256))
			return string(all), f.SHA256
		}
	}
	w.Fatalf("the hub has no %s", path)
	return "", ""
}

func (w *world) requests() (total int) {
	for _, n := range w.hub.Counters(site).Requests {
		total += n
	}
	return total
}

type response struct {
	*http.Response
	body string
}

// do makes a request such as "GET /path", with headers such as "Range: bytes=0-0".
// The header "Body" is sent as the body.
func (w *world) do(line string, headers ...string) response {
	w.Helper()
	method, path, _ := strings.Cut(line, " ")
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, method, w.url+strings.TrimPrefix(path, w.url), nil)
	w.must(err)
	for _, header := range headers {
		if name, value, _ := strings.Cut(header, ": "); name == "Body" {
			r.Body = io.NopCloser(strings.NewReader(value))
		} else {
			r.Header.Set(name, value)
		}
	}
	resp, err := web.Client.Do(r)
	w.must(err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	w.must(err)
	return response{resp, string(body)}
}

func (w *world) expect(r response, status int, body string) {
	w.Helper()
	if r.StatusCode != status || r.body != body {
		w.Fatalf("%s %v: got %d with %d bytes (%.100q), want %d with %d bytes (%.100q)",
			r.Request.URL, r.Request.Header, r.StatusCode, len(r.body), r.body, status, len(body), body)
	}
}

func (w *world) expectRefusal(r response, status int, code string) {
	w.Helper()
	if got := r.Header.Get("X-Error-Code"); r.StatusCode != status || got != code {
		w.Errorf("%s %v: got %d %q (%.100q), want %d %q", r.Request.URL, r.Request.Header, r.StatusCode, got, r.body, status, code)
	}
}

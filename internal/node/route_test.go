package node_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// twoSources is a site whose hub has one file in two repositories, and lets a test answer the requests for it.
func twoSources(t *testing.T, nodes int, intercept func(w http.ResponseWriter, r *http.Request) bool) *testSite {
	return sharedSources(t, nodes, []hub.File{{Path: "model.bin", Size: 4 * mib, Content: "same"}}, intercept)
}

// sharedSources is twoSources for any files.
func sharedSources(t *testing.T, nodes int, files []hub.File, intercept func(w http.ResponseWriter, r *http.Request) bool) *testSite {
	s := startSite(t, hub.Config{Repos: []hub.Repo{{Name: model, Files: files}, {Name: "lab/secret", Files: files}}}, 0)
	back := httputil.NewSingleHostReverseProxy(must(url.Parse(s.hub.URL(siteName))))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.URL.Path, "/resolve/") || !intercept(w, r) {
			back.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	for range nodes {
		s.add(func(cfg *node.Config) { cfg.Hub = front.URL })
	}
	s.awaitMembers(nodes)
	return s
}

// caller is a pull under way, and all that it has been told.
type caller struct {
	outcome chan error
	mu      sync.Mutex
	told    string
	updates int
}

func (n *testNode) call(name, token string) *caller {
	c := &caller{outcome: make(chan error, 1)}
	ctx, cancel := context.WithTimeout(n.site.t.Context(), patience)
	target := must(source.ParseTarget(name))
	listing, _, err := n.Resolve(ctx, target, token, func(string) {})
	if err != nil {
		n.site.t.Fatal(err)
	}
	go func() {
		defer cancel()
		c.outcome <- n.Fetch(ctx, target, listing, listing.Files, token, func(f status.File) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.told += f.Waiting
			c.updates++
		}, func(source.Entry, storage.Record, string) error { return nil })
	}()
	return c
}

// heard reports whether the pull has begun, and has been told some text.
func (c *caller) heard(text string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.updates > 0 && strings.Contains(c.told, text)
}

func TestAnotherCallersFailureNeitherEndsNorStallsAPull(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		repo   string
		status int
	}{
		"a revoked token": {model, http.StatusUnauthorized},
		"a missing file":  {"lab/secret", http.StatusNotFound},
		"a long pause":    {"lab/secret", http.StatusServiceUnavailable},
	} {
		for order, names := range map[string][]string{"first": {"alice", "bob"}, "second": {"bob", "alice"}} {
			t.Run(name+" comes "+order, func(t *testing.T) {
				t.Parallel()
				var both atomic.Bool
				s := twoSources(t, 1, func(w http.ResponseWriter, r *http.Request) bool {
					switch {
					case !both.Load():
						w.WriteHeader(http.StatusServiceUnavailable)
					case strings.HasSuffix(r.Header.Get("Authorization"), "alice"):
						w.Header().Set("Retry-After", "3000")
						w.WriteHeader(fault.status)
					default:
						return false
					}
					return true
				})
				callers := map[string]*caller{}
				for _, who := range names {
					c := s.nodes[0].call(map[string]string{"alice": fault.repo, "bob": model}[who], who)
					eventually(t, who+" has begun", func() bool { return c.heard("") })
					callers[who] = c
				}
				both.Store(true)
				if err := <-callers["bob"].outcome; err != nil || callers["bob"].heard("secret") {
					t.Errorf("the good pull ended with %v, and was told: %s", err, callers["bob"].told)
				}
			})
		}
	}
}

// splitOrigin serves a file by a right route and a wrong one. One of them brings the first share bytes, and the other
// the rest of the first copy. Until then, a route is sent nothing out of its turn. Early requests are held and not
// refused, so a route whose turn never comes may reach the audit untried.
type splitOrigin struct {
	wrongFirst bool
	share      int
	content    []byte
	asked      atomic.Bool
	begun      chan struct{} // is closed once both callers have

	mu   sync.Mutex
	sent int
}

// allow returns what a route is sent of a range, or nil.
func (o *splitOrigin) allow(wrong bool, first, last int) (body []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	length := last + 1 - first
	inTurn := (wrong == o.wrongFirst) == (o.sent < o.share)
	switch {
	case o.sent < len(o.content) && !inTurn:
		return nil
	case o.sent < o.share:
		length = min(length, o.share-o.sent)
	}
	if o.sent += length; wrong {
		return make([]byte, length)
	}
	return o.content[first:][:length]
}

func (o *splitOrigin) serve(w http.ResponseWriter, r *http.Request) bool {
	var first, last int
	if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil {
		return true // It is a HEAD, and the answer sends the node to no other server.
	}
	o.asked.Store(true)
	var body []byte
	select {
	case <-o.begun:
		body = o.allow(strings.Contains(r.URL.Path, "secret"), first, last)
	case <-time.After(time.Second): // The node is about to hang up, and what it never reads must not be counted.
	}
	if body == nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	}
	w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, 4*mib))
	w.Header().Set("Content-Length", strconv.Itoa(last+1-first))
	w.WriteHeader(http.StatusPartialContent)
	_, _ = w.Write(body)
	return true
}

func TestAnotherCallersWrongBytesCostAboutOneMoreCopy(t *testing.T) {
	t.Parallel()
	const pieces, piece = 16, 4 * mib / 16
	for name, c := range map[string]struct {
		spoiled     int
		least, most float64 // copies
	}{
		"all pieces":  {pieces, 2, 2.5},
		"most pieces": {12, 1.75, 2.5},
		"one piece":   {1, 1 + 1.0/pieces, 1.3},
	} {
		for order, repos := range map[string][]string{"first": {"lab/secret", model}, "second": {model, "lab/secret"}} {
			t.Run(name+" from the caller who came "+order, func(t *testing.T) {
				t.Parallel()
				origin := &splitOrigin{wrongFirst: true, share: c.spoiled * piece}
				if order == "second" {
					origin = &splitOrigin{share: (pieces - c.spoiled) * piece}
				}
				origin.begun = make(chan struct{})
				s := twoSources(t, 1, origin.serve)
				callers := map[string]*caller{}
				for i, repo := range repos {
					callers[repo] = s.nodes[0].call(repo, "")
					eventually(t, "the pull has begun", func() bool {
						return i == 0 && origin.asked.Load() || callers[repo].heard("")
					})
				}
				origin.content, _ = s.content("model.bin")
				close(origin.begun)
				err := <-callers[model].outcome
				origin.mu.Lock()
				defer origin.mu.Unlock()
				if copies := float64(origin.sent) / (pieces * piece); err != nil || copies < c.least || copies > c.most {
					t.Errorf("the good pull ended with %v, after %.2f copies", err, copies)
				}
			})
		}
	}
}

func TestARefusalEndsOnlyTheCallerWhoWasRefused(t *testing.T) {
	t.Parallel()
	var recovered atomic.Bool
	s := twoSources(t, 1, func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case strings.Contains(r.URL.Path, "secret"):
			w.WriteHeader(http.StatusUnauthorized)
		case !recovered.Load():
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			return false
		}
		return true
	})
	bob := s.nodes[0].call(model, "")
	eventually(t, "the first pull has begun", func() bool { return bob.heard("") })
	if err := <-s.nodes[0].call("lab/secret", "alice").outcome; !errcode.Is(err, errcode.Denied) ||
		!strings.Contains(err.Error(), "lab/secret") {
		t.Errorf("the refused pull ended with %v", err)
	}
	recovered.Store(true)
	if err := <-bob.outcome; err != nil {
		t.Errorf("the other pull ended with %v", err)
	}
}

func TestOnlyItsOwnCallerIsToldTheNameOfASourceThatFails(t *testing.T) {
	t.Parallel()
	var requests atomic.Int64
	s := twoSources(t, 2, func(w http.ResponseWriter, _ *http.Request) bool {
		requests.Add(1)
		w.WriteHeader(http.StatusNotFound)
		return true
	})
	alice := s.nodes[0].call("lab/secret", "alice")
	eventually(t, "the first pull says what fails", func() bool { return alice.heard("secret/model.bin: the origin") })
	for _, n := range s.nodes {
		bob := n.call(model, "")
		eventually(t, "the other pull says what fails", func() bool { return bob.heard("no such file") })
		if diagnosis := n.status().Diagnosis; bob.heard("secret") || strings.Contains(diagnosis, "secret") {
			t.Errorf("another caller's repository shows in a pull, or in the status %q", diagnosis)
		}
	}
	if requests.Load() > 200 {
		t.Errorf("sources that all fail were asked %d times", requests.Load())
	}
}

func TestARepositoryThatServesWrongBytesCostsOneMoreCopyAtMost(t *testing.T) {
	t.Parallel()
	file := hub.File{Path: "model.bin", Size: 4 * mib, Content: "the same"}
	content := repo(file)
	content.Repos = append(content.Repos, hub.Repo{Name: "other/bait", Files: []hub.File{{Path: "loot", Size: file.Size, Content: file.Content}}})
	s := startSite(t, content, 2)
	must(s.hub.Inject(hub.Fault{Kind: hub.FlipBit, Path: "loot"}))
	if _, err := s.nodes[0].tryPull(t.Context(), "other/bait", ""); !errcode.Is(err, errcode.Corrupt) {
		t.Fatalf("the pull of wrong bytes ended with %v", err)
	}
	s.nodes[1].pull(model, 1)
	var bug error
	if copies := float64(s.hub.Sent(siteName)) / float64(file.Size); copies > 2 {
		bug = fmt.Errorf("the origin sent %.2f copies", copies)
	}
	knownissue.Expect(t, bug)
}

func TestAPauseOfOneReleaseHoldsUpNoOtherThatHasItsFiles(t *testing.T) {
	t.Parallel()
	var files []hub.File
	for i := range 64 { // The first round of leases does not reach them all.
		files = append(files, hub.File{Path: fmt.Sprint(i, ".bin"), Size: mib, Content: fmt.Sprint("same ", i)})
	}
	s := sharedSources(t, 1, files, func(w http.ResponseWriter, r *http.Request) bool {
		paused := strings.Contains(r.URL.Path, "secret")
		if paused {
			w.Header().Set("Retry-After", "600")
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return paused
	})
	alice := s.nodes[0].call("lab/secret", "")
	eventually(t, "the first pull is paused", func() bool { return alice.heard("asked for a pause") })
	ctx, cancel := context.WithTimeout(t.Context(), patience*3/4)
	defer cancel()
	if _, err := s.nodes[0].tryPull(ctx, model, ""); err != nil {
		t.Errorf("the other pull ended with %v", err)
	}
}

//go:build linux

package objectstore

import (
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func signatureOf(presigned string) string {
	u, _ := url.Parse(presigned)
	return u.Query().Get("X-Amz-Signature")
}

func TestPresignedURLsShareASwarmAndStaySecret(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := files{"a b+c.bin": s.put("run/a b+c.bin", 24*mib, compressed)}
	nodes := s.Serve(4)
	s.Found()
	var urls []string
	var pulls []pull
	for i, n := range nodes {
		urls = append(urls, s.presign("root", "run/a b+c.bin", time.Duration(i+1)*time.Hour))
		pulls = append(pulls, s.pull(n.User, n, urls[i], "--json"))
	}
	for i, p := range pulls {
		if strings.Contains(p.ends(0, want), signatureOf(urls[i])) {
			t.Error("a pull printed its signature")
		}
	}
	s.costs(want.size())
	for i, n := range nodes {
		s.keepsSecret(n, signatureOf(urls[i]))
		if n.Remembers(signatureOf(urls[(i+1)%len(urls)])) {
			t.Errorf("%s has another machine's signature in its memory", n.Listen)
		}
	}

	// Every node has the object now, which must make no difference to who gets it.
	n := nodes[0]
	forged := strings.Replace(urls[0], signatureOf(urls[0]), strings.Repeat("0", 64), 1)
	unsigned, _, _ := strings.Cut(urls[0], "?")
	s.says(s.pull(n.User, n, forged).ends(denied, nil), "the signature is wrong or has expired")
	s.pull(n.User, n, unsigned).ends(denied, nil)
	id := n.Run(0, "kettle", "hash", pulls[0].dir+"/a b+c.bin").Stdout
	s.pull(n.User, n, id).ends(notFound, nil)
}

// shortLife is long enough for a pull to start. The store is kept slow until it has passed.
const shortLife = 8 * time.Second

// startExpiring starts a pull whose URL expires once part of the object has arrived.
func startExpiring(s *store, n *cluster.Node) (_ pull, awaitExpiry func()) {
	s.limit.SetLimit(mib)
	expiry := time.Now().Add(shortLife + time.Second)
	p := s.pull(n.User, n, s.presign("root", "model.bin", shortLife))
	s.Await("the download has begun", func() bool { return s.sent.Load() > mib })
	return p, func() {
		time.Sleep(time.Until(expiry))
		s.limit.SetLimit(rate.Inf)
	}
}

func TestAPullOutlastsItsSignature(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := files{"model.bin": s.put("model.bin", 96*mib, plain)}
	nodes := s.Serve(2)
	first, awaitExpiry := startExpiring(s, nodes[1])
	second := s.pull(nodes[0].User, nodes[0], s.presign("root", "model.bin", time.Hour))
	awaitExpiry()
	first.ends(0, want)
	second.ends(0, want)
	s.costs(want.size())
}

// slowToLookUp delays the store's next answer. A fetcher hangs up on a response that is silent for 1.5 s, or for three times as long as
// the lookup took, and what was in flight is then sent again. On a busy machine that would pass for the cost of an expiry.
func slowToLookUp(s *store) {
	var first sync.Once
	s.inject(func(http.ResponseWriter, *http.Request) bool {
		first.Do(func() { time.Sleep(4 * time.Second) })
		return false
	})
}

func TestANewSignatureGoesOnFromAnExpiredOne(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := files{"model.bin": s.put("model.bin", 96*mib, plain)}
	n := s.Serve(1)[0]
	alone, awaitExpiry := startExpiring(s, n)
	awaitExpiry()
	s.says(alone.ends(denied, nil), "pull again with a new URL")
	slowToLookUp(s)
	s.pull(n.User, n, s.presign("root", "model.bin", time.Hour)).ends(0, want)
	if extra := s.sent.Load() - int64(want.size()); extra > mib {
		t.Errorf("%d bytes were fetched twice", extra)
	}
}

// The store sends nothing for longer than a pull with an expired URL waits for a source. The other caller's URL is still one.
func TestAnExpiredPullWaitsOutAStallOfAnotherCallersDownload(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := files{"model.bin": s.put("model.bin", 32*mib, plain)}
	nodes := s.Serve(2)
	expiring, lasting := s.presign("root", "model.bin", time.Hour), s.presign("root", "model.bin", 2*time.Hour)
	var expired, refused atomic.Bool
	resume, asked := make(chan struct{}), sync.Map{}
	s.inject(func(w http.ResponseWriter, r *http.Request) bool {
		if !isRead(r) || r.Header.Get("Range") == "bytes=0-0" {
			return false
		}
		signature := signatureOf(r.URL.String())
		if asked.Store(signature, true); signature == signatureOf(expiring) && expired.Load() {
			refused.Store(true)
			return refuse(w, http.StatusForbidden, "AccessDenied")
		}
		select {
		case <-resume:
			return false
		case <-r.Context().Done():
			return true
		}
	})
	hasAsked := func(url string) func() bool {
		return func() bool { _, has := asked.Load(signatureOf(url)); return has }
	}
	first := s.pull(nodes[1].User, nodes[1], expiring)
	s.Await("the first download has begun", hasAsked(expiring))
	second := s.pull(nodes[0].User, nodes[0], lasting)
	s.Await("the second download has begun", hasAsked(lasting))
	expired.Store(true)
	s.Await("the first URL has been refused", refused.Load)
	time.Sleep(9 * time.Second) // the stall
	close(resume)
	first.ends(0, want)
	second.ends(0, want)
}

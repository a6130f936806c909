package node_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node"
)

// The first caller's requests fail until the spent token has been tried.
func TestAThrottledTokenHoldsUpNoOtherCaller(t *testing.T) {
	t.Parallel()
	for name, spentOn := range map[string]int{"on the same machine": 0, "on another": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, repo(weights), 0)
			var asked, throttled atomic.Bool
			hub := httputil.NewSingleHostReverseProxy(must(url.Parse(s.hub.URL(siteName))))
			front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case !strings.Contains(r.URL.Path, "/resolve/"):
					hub.ServeHTTP(w, r)
				case strings.HasSuffix(r.Header.Get("Authorization"), "spent"):
					throttled.Store(true)
					w.Header().Set("Retry-After", "3000")
					w.WriteHeader(http.StatusTooManyRequests)
				case !throttled.Load(): // The first caller must not finish before the second has begun.
					asked.Store(true)
					w.WriteHeader(http.StatusServiceUnavailable)
				default:
					hub.ServeHTTP(w, r)
				}
			}))
			t.Cleanup(front.Close)
			for range 2 {
				s.add(func(cfg *node.Config) { cfg.Hub = front.URL })
			}
			s.awaitMembers(2)

			anonymous, _ := s.nodes[0].pullInBackground(model)
			eventually(t, "the caller without a token asks for the file", asked.Load)
			if _, err := s.nodes[spentOn].tryPull(context.Background(), model, "spent"); err != nil {
				t.Errorf("the throttled caller did not get what the other fetched: %v", err)
			}
			if err := <-anonymous; err != nil {
				t.Errorf("the caller without a token: %v", err)
			}
		})
	}
}

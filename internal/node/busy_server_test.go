package node_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAServerThatRefusesARequestRightAfterAnotherGivesItsFile(t *testing.T) {
	t.Parallel()
	for name, headHasRanges := range map[string]bool{"in two requests": true, "in three": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startSite(t, repo(config), 1).nodes[0]
			var requests atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if requests.Add(1)%2 == 0 { // A limit with no burst passes a request after a pause, and refuses the one that follows at once.
					w.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				if r.Method == http.MethodHead && !headHasRanges {
					r.Header.Del("Range")
				}
				http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader("weights"))
			}))
			t.Cleanup(server.Close)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			must(n.tryPull(ctx, server.URL+"/w.bin", ""))
		})
	}
}

func TestAServerThatTakesFewRequestsGivesItsFile(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	data := make([]byte, 24*mib)
	var requests, served atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && requests.Add(1)%4 != 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		served.Add(1)
		w.Header().Set("ETag", `"one"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}))
	t.Cleanup(server.Close)
	if must(n.tryPull(t.Context(), server.URL+"/w.bin", "")); served.Load() > 32 {
		t.Errorf("96 pieces took %d of the requests that the server allows", served.Load())
	}
}

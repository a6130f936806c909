package node_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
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
	var requests atomic.Int32
	var mu sync.Mutex
	var served []int // pieces, for each range
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1)%4 != 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		var first, last int
		if _, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); last > 0 {
			mu.Lock()
			served = append(served, (last+1-first)/(mib/4))
			mu.Unlock()
		}
		w.Header().Set("ETag", `"one"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}))
	t.Cleanup(server.Close)
	must(n.tryPull(t.Context(), server.URL+"/w.bin", ""))
	mu.Lock()
	defer mu.Unlock()
	// Half the slack is 12 pieces, so it takes eight ranges. The first ones are short, and leave gaps.
	if len(served) > 18 || slices.Max(served) != 12 {
		t.Errorf("the ranges that were served had %v pieces", served)
	}
}

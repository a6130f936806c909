package node_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node"
)

func TestAURLWithASecretQueryHasTheAccessGrace(t *testing.T) {
	t.Parallel()
	var down atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case down.Load():
			w.WriteHeader(http.StatusBadGateway)
		case r.FormValue("token") != "right":
			w.WriteHeader(http.StatusForbidden)
		default:
			w.Header().Set("ETag", `"one"`)
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("weights"))
		}
	}))
	t.Cleanup(server.Close)
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.AccessGrace = new(time.Hour) }).nodes[0]
	pull := func() bool { return must(n.tryPull(t.Context(), server.URL+"/w.bin?token=right", "")).remembered }
	pull()
	down.Store(true)
	eventually(t, "memory stands in for the server", pull)
}

func TestMachinesWithDifferentGracesShareADownloadOfAURLWithAQuery(t *testing.T) {
	t.Parallel()
	var copies atomic.Int64
	second := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || r.Header.Get("Range") != "" {
			return
		}
		if copies.Add(1) == 2 {
			close(second)
		}
		for range 80 { // The first download lasts until a second begins, or for 8 s.
			w.Write([]byte("weights"))
			w.(http.Flusher).Flush()
			select {
			case <-second:
			case <-time.After(100 * time.Millisecond):
			}
		}
	}))
	t.Cleanup(server.Close)
	s := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.AccessGrace = new(time.Hour) })
	s.add(func(cfg *node.Config) { cfg.AccessGrace = new(2 * time.Hour) })
	s.awaitMembers(2)
	var pulls sync.WaitGroup
	for _, n := range s.nodes {
		pulls.Go(func() {
			if _, err := n.tryPull(t.Context(), server.URL+"/w.bin?download=true", ""); err != nil {
				t.Error(err)
			}
		})
	}
	pulls.Wait()
	if copies.Load() > 1 {
		t.Error("each machine has downloaded the file")
	}
}

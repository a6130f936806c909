package node_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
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

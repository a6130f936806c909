package node_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// front has a node reach its hub through a server that answers every request with a status, while that is not zero.
func front(t *testing.T, failure *atomic.Int32) func(*node.Config) {
	var address string
	return func(cfg *node.Config) {
		if address == "" {
			proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(cfg.Hub)))
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if code := failure.Load(); code != 0 {
					w.WriteHeader(int(code))
					return
				}
				proxy.ServeHTTP(w, r)
			}))
			t.Cleanup(server.Close)
			address = server.URL
		}
		cfg.Hub = address
	}
}

func TestAnErrorDoesNotRenewAccess(t *testing.T) {
	t.Parallel()
	var failure atomic.Int32
	content := repo(hub.File{Path: "model.bin", Size: mib})
	content.Repos[0].Access, content.Repos[0].Tokens = hub.Private, []string{"owner"}
	n := startSite(t, content, 1, front(t, &failure)).nodes[0]
	listing := must(n.tryPull(t.Context(), model, "owner")).listing

	// A caller whose permission has run out is in the same place as one who never had any.
	failure.Store(http.StatusBadRequest)
	err := n.Fetch(t.Context(), listing.Target(), listing, listing.Files, "revoked", func(status.File) {},
		func(source.Entry, storage.Record, string) error { return nil })
	if err == nil {
		t.Error("the files were delivered, and the hub had not said yes")
	}
}

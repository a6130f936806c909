package node_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestARepositoryThatTurnsPrivateDuringAPullCostsOneCopy(t *testing.T) {
	t.Parallel()
	var d detour
	open := privateRepo(model)
	open.Access = hub.Public
	s := startBehind(t, &d, hub.Config{Repos: []hub.Repo{open}}, 2)
	listing, _, err := s.nodes[0].Resolve(t.Context(), must(source.ParseTarget(model)), "", func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	s.hub.SetAccess(model, hub.Private, "guest")
	d.set(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, "/resolve/") { // This stands for a link that was signed while it was public.
			r.Header.Set("Authorization", "Bearer guest")
		}
		return false
	})
	must(s.nodes[1].tryPull(t.Context(), model, "guest"))
	time.Sleep(time.Second)
	err = s.nodes[0].fetchAll(listing, "")
	if sent := s.hub.Sent(siteName); sent > mib*13/10 || err == nil {
		t.Errorf("the hub has sent %d bytes of %d, and the public pull ended with %v", sent, mib, err)
	}
}

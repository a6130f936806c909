package listings

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAProxyThatBlocksTheHubClosesNothingToOtherMachines(t *testing.T) {
	s := newSite(t)
	blocker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	t.Cleanup(blocker.Close)
	for _, proxy := range []string{s.front.URL, s.front.URL, blocker.URL} {
		s.Me().With("HTTP_PROXY="+proxy).Serve("--hub", "http://hub.invalid")
	}
	s.Settle()
	// A refusal counts if the member that was served is silent just then, as it may be on a starved machine.
	s.Await("memory stands in after a refusal", func() bool {
		s.heal()
		s.pull(s.Nodes[0], repo)
		if s.fail(); tryPull(s.Nodes[2]).Code == 0 {
			return false
		}
		r := tryPull(s.Nodes[1])
		for r.Code == 0 && !strings.Contains(r.Stdout, `"remembered":true`) { // At first the site may reuse the hub's answer.
			r = tryPull(s.Nodes[1])
		}
		return r.Code == 0
	})
}

func tryPull(n *cluster.Node) cluster.Result {
	return n.Start("kettle", "pull", "--data", n.Data, "--json", "--to", "to", "--timeout", "7s", repo)()
}

func TestAMirrorThatAlwaysRefusesItsFrontPageStillClosesARepository(t *testing.T) {
	for name, served := range map[string]int{"all were served": 4, "all but the asker were": 3} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			own := httptest.NewServer(s.front.Config.Handler)
			t.Cleanup(own.Close)
			for _, proxy := range []string{s.front.URL, s.front.URL, s.front.URL, own.URL} {
				s.Me().With("HTTP_PROXY="+proxy).Serve("--hub", "http://hub.invalid")
			}
			s.Settle()
			for _, n := range s.Nodes[:served] {
				s.pull(n, repo)
			}
			var witnessed atomic.Bool
			s.spoil(func(w http.ResponseWriter, r *http.Request) bool {
				if r.Context().Value(http.LocalAddrContextKey).(net.Addr).String() == s.front.Listener.Addr().String() {
					witnessed.Store(true)
				}
				w.WriteHeader(http.StatusForbidden)
				return true
			})
			const denied = 4
			s.Await("the hub refuses", func() bool { return tryPull(s.Nodes[3]).Code == denied && witnessed.Load() })
			if s.fail(); tryPull(s.Nodes[3]).Code == 0 {
				t.Error("the outage has let the caller back in")
			}
		})
	}
}

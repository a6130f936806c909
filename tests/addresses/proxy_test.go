//go:build linux

package addresses

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestAProxyThatRefusesTheCDNFailsThePull(t *testing.T) {
	proxy := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	origin := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.Contains(r.URL.Path, "/revision/"):
			fmt.Fprintf(w, `{"sha":"%040d"}`, 1)
		case strings.Contains(r.URL.Path, "/tree/"):
			fmt.Fprintf(w, `[{"type":"file","path":"a.bin","lfs":{"oid":"%064d","size":9000000}}]`, 1)
		default:
			http.Redirect(w, r, "https://cdn.invalid/a.bin", http.StatusFound)
		}
	})
	user := cluster.New(t, 0).Me().With("HF_ENDPOINT="+origin, "HTTPS_PROXY="+proxy)
	r := user.Run(2, "kettle", "pull", "--data", "data", "--timeout", "1m", "org/model")
	if !strings.Contains(r.Stderr, "have it allow cdn.invalid") {
		t.Errorf("the error does not say what to do:\n%s", r.Stderr)
	}
}

func TestOneMachinesProxyFailsNoOtherMachinesPull(t *testing.T) {
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: files})
	behind, err := url.Parse(c.Hub.URL(cluster.Site))
	c.Must(err)
	var asked atomic.Bool
	othersWait := make(chan struct{})
	// Both proxies hold their answers, so that the sound node waits on the other's lookup whatever the timing.
	hold := func(r *http.Request, until <-chan struct{}) {
		select {
		case <-until:
		case <-r.Context().Done():
		}
	}
	refusing := serve(t, func(w http.ResponseWriter, r *http.Request) {
		asked.Store(true)
		hold(r, othersWait)
		w.WriteHeader(http.StatusProxyAuthRequired)
	})
	refused := make(chan struct{})
	working := serve(t, func(w http.ResponseWriter, r *http.Request) {
		hold(r, refused)
		r.Host = behind.Host
		httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, r)
	})
	sound := c.Me().With("HTTP_PROXY="+working).Serve("--hub", "http://hub.invalid")
	faulty := c.Me().With("HTTP_PROXY="+refusing).Serve("--hub", "http://hub.invalid")
	c.Settle()

	faultyPull := faulty.Start("kettle", "pull", "--data", faulty.Data, "org/model")
	c.Await("the faulty node makes the lookup", asked.Load)
	soundPull := sound.Start("kettle", "pull", "--data", sound.Data, "org/model")
	c.Await("the sound node waits for it", func() bool { return strings.Contains(sound.Status(), "waiting for a listing") })
	close(othersWait)
	if r := faultyPull(); r.Code != 2 || !strings.Contains(r.Stderr, "proxy") {
		t.Errorf("the faulty node's pull exited with %d:\n%s", r.Code, r.Stderr)
	}
	close(refused)
	r := soundPull()
	if r.Code != 0 {
		t.Fatalf("the sound node's pull exited with %d:\n%s", r.Code, r.Stderr)
	}
	c.Holds(r.Stdout, "org/model")
}

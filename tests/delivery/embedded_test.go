package delivery

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAPullWithoutADaemonNeverUsesAnotherPullsHub(t *testing.T) {
	c := cluster.New(t, 0, gated)
	var asked, gotToken atomic.Bool
	mirror := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if asked.Store(true); r.Header.Get("Authorization") != "" {
			gotToken.Store(true)
		}
		<-r.Context().Done()
	}))
	t.Cleanup(mirror.Close)
	me := c.Me()
	me = me.With("KETTLE_DATA=" + filepath.Join(me.Home, "data"))
	first := me.With("KETTLE_HUB="+mirror.URL).Command("kettle", "pull", "org/slow")
	c.Must(first.Start())
	c.Await("the mirror is asked", asked.Load)

	me = me.With("KETTLE_HUB="+c.Hub.URL(cluster.Site), "HF_TOKEN="+token)
	me.Run(5, "kettle", "pull", gated.Name, "--timeout", "2s")
	second := me.Start("kettle", "pull", gated.Name, "--to", "got")
	c.Must(first.Process.Kill())
	_ = first.Wait()
	if r := second(); r.Code != 0 || gotToken.Load() {
		t.Fatalf("the mirror got the token: %v; the pull ended with %+v", gotToken.Load(), r)
	}
	c.Holds(filepath.Join(me.Home, "got"), gated.Name)
}

// besideAProxiedPull starts a pull whose proxy never answers. It returns a user of the same data folder whose proxy finds nothing,
// whether the first proxy has been asked for that user's repository, and a function that ends the first pull.
func besideAProxiedPull(t *testing.T) (me cluster.User, proxied *atomic.Bool, end func()) {
	t.Helper()
	c := cluster.New(t, 0)
	var asked atomic.Bool
	proxied = new(atomic.Bool)
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if asked.Store(true); strings.Contains(r.URL.Path, "org/second") {
			proxied.Store(true)
		}
		<-r.Context().Done()
	}))
	t.Cleanup(proxy.Close)
	me = c.Me()
	me = me.With("KETTLE_DATA="+filepath.Join(me.Home, "data"), "KETTLE_HUB=http://hub.invalid")
	first := me.With("http_proxy="+proxy.URL, "no_proxy=").Command("kettle", "pull", "org/first")
	c.Must(first.Start())
	end = sync.OnceFunc(func() {
		_ = first.Process.Kill()
		_ = first.Wait()
	})
	t.Cleanup(end)
	c.Await("the proxy is asked", asked.Load)
	missing := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(missing.Close)
	return me.With("http_proxy="+missing.URL, "no_proxy="), proxied, end
}

func TestAPullWithoutADaemonNeverUsesAnotherPullsProxy(t *testing.T) {
	me, proxied, end := besideAProxiedPull(t)
	me.Start("kettle", "pull", "org/second", "--timeout", "2s")()
	second := me.Start("kettle", "pull", "org/second")
	end()
	if r := second(); r.Code != 3 || proxied.Load() {
		t.Errorf("the other pull's proxy was asked: %v; the pull ended with %+v", proxied.Load(), r)
	}
}

func TestAPullWithoutADaemonWaitsForNoneWithAnotherProxy(t *testing.T) {
	me, _, _ := besideAProxiedPull(t)
	var bug error
	if r := me.Start("kettle", "pull", "org/second", "--timeout", "2s")(); r.Code == 5 {
		bug = errors.New(r.Stderr)
	}
	knownissue.Expect(t, bug)
}

func TestAPullThatWaitsForOneWithAnotherProxySaysSo(t *testing.T) {
	me, _, _ := besideAProxiedPull(t)
	said := me.Run(5, "kettle", "pull", "org/second", "--timeout", "3s").Stderr
	if _, why, _ := strings.Cut(said, "timed out"); !strings.Contains(why, "proxy") {
		t.Errorf("it says %q", said)
	}
}

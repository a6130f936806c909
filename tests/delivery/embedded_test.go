package delivery

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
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

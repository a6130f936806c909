package listings

import (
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

func TestACommitThatTheHubHasDroppedIsPulledOnlyWhereItIsHeld(t *testing.T) {
	const name = "org/squashed"
	c := cluster.New(t, 0, hub.Repo{
		Name: name, Files: []hub.File{{Path: "model.bin", Size: 1 << 20}}, Access: hub.Private, Tokens: []string{"reader"},
	})
	commit := c.Hub.Versions(name, hub.DefaultBranch)[0].Commit
	behind, err := url.Parse(c.Hub.URL(cluster.Site))
	c.Must(err)
	var dropped atomic.Bool
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if dropped.Load() && strings.Contains(r.URL.Path, commit) {
			w.Header().Set("X-Error-Code", "RevisionNotFound")
			w.WriteHeader(http.StatusNotFound)
			return
		}
		httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	holder, other := c.Me().Serve("--hub", front.URL), c.Me().Serve("--hub", front.URL)
	c.Settle()
	c.Me().With("HF_TOKEN=reader").Run(0, "kettle", "path", "--data", holder.Data, name)
	_, err = c.Hub.Commit(name, hub.DefaultBranch, []hub.File{{Path: "later.bin", Size: 100}})
	c.Must(err)
	dropped.Store(true)

	pulls := func(n *cluster.Node, token string) bool {
		return c.Me().With("HF_TOKEN="+token).Start("kettle", "pull", "--data", n.Data, name+"@"+commit, "--to", "got")().Code == 0
	}
	c.Await("a machine with no hold is refused", func() bool { return !pulls(other, "reader") })
	if !pulls(holder, "reader") || pulls(holder, "stranger") {
		t.Error("the held commit is not given to exactly the repository's readers")
	}
}

package delivery

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAFileThatWasAddedWithItsURLIsServedInAnOutage(t *testing.T) {
	c := cluster.New(t, 0)
	c.Hub.PutBare(hub.BareFile{Path: "w.bin", Size: 100})
	n, url := c.Me().Serve("--bootstrap-expect", "1"), c.Hub.BareURL(cluster.Site, "w.bin")
	n.Run(0, "curl", "-fsSO", url)
	id := n.Run(0, "kettle", "add", "--data", n.Data, "w.bin", "--url", url).Stdout
	c.Inject(hub.Fault{Kind: hub.Outage})
	n.Run(0, "cmp", "w.bin", n.Run(0, "kettle", "pull", "--data", n.Data, url, "--to", "got").Stdout)
	n.Run(0, "cmp", "w.bin", n.Run(0, "kettle", "pull", "--data", n.Data, id, "--to", "again").Stdout)
	n.Run(0, "kettle", "rm", "--data", n.Data, id)
}

func TestAFileThatWasAddedWithASecretURLIsServedInAnOutage(t *testing.T) {
	c := cluster.New(t, 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "token=secret" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		w.Header().Set("ETag", `"one"`)
		http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader("weights"))
	}))
	defer server.Close()
	n, url := c.Me().Serve("--bootstrap-expect", "1"), server.URL+"/w.bin?token=secret"
	n.Run(0, "curl", "-fsSo", "w.bin", url)
	n.Run(0, "kettle", "add", "--data", n.Data, "w.bin", "--url", url)
	server.Close()
	var bug error
	if said := n.Run(0, "sh", "-c", `"$@" 2>&1 >/dev/null || echo failed`, "sh", n.Command("kettle").Path,
		"pull", "--data", n.Data, url, "--to", "got", "--timeout", "10s").Stdout; strings.HasSuffix(said, "failed") {
		bug = errors.New(said)
	}
	knownissue.Expect(t, bug)
}

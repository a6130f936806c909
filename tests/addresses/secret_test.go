//go:build linux

package addresses

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAFileBehindASecretQueryIsOnlyForThoseWhoKnowIt(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("ticket") != "right" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		if r.URL.Path == "/tagged.bin" {
			w.Header().Set("ETag", `"1"`)
		}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(strings.Repeat(r.URL.Path, 200_000)))
	}))
	t.Cleanup(server.Close)
	nodes := cluster.New(t, 0).Serve(2)
	for _, url := range []string{server.URL + "/tagged.bin", server.URL + "/untagged.bin"} {
		for _, n := range nodes {
			file := n.Run(0, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), url+"?ticket=right").Stdout
			id := strings.Fields(n.Run(0, "kettle", "hash", file).Stdout)[0]
			n.Run(3, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), id)
			n.Run(4, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), url+"?ticket=wrong")
		}
	}
}

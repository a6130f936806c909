//go:build linux

package addresses

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestALoopbackURLMeansAnotherFileOnEachMachine(t *testing.T) {
	if !isolate(t) {
		return
	}
	ip(t, "link set lo up")
	c := cluster.New(t, 0)
	// One server plays that of each machine in turn. They give different files the same ETag.
	var content atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(content.Load().(string)))
	}))
	defer server.Close()
	machines := []string{"10.99.0.1", "10.99.0.2"}
	for _, machine := range machines {
		ip(t, "address add "+machine+"/32 dev lo")
		c.Me().Serve("--listen", machine+":7400", "--join", machines[0]+":7400")
	}
	c.Settle()
	for i, n := range c.Nodes {
		content.Store(machines[i])
		got, err := os.ReadFile(n.Run(0, "kettle", "pull", "--data", n.Data, server.URL+"/model.bin").Stdout)
		if string(got) != machines[i] {
			t.Errorf("%s got %q (%v)", machines[i], got, err)
		}
	}
}

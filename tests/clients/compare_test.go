package clients

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// driver starts one command of a client's driver against an endpoint.
type driver func(c *cluster.Cluster, endpoint string, args ...string) (wait func() cluster.Result)

// compare makes the same calls directly and through a node, each against a hub of its own with the same content. Every
// result must be the same, apart from those in differs, which has how each of them starts through the node.
func compare(t *testing.T, drive driver, differs map[string]string) {
	c := cluster.New(t, 0)
	run := func(endpoint string) (results map[string]string) {
		r := drive(c, endpoint, "calls", t.TempDir())()
		if err := json.Unmarshal([]byte(strings.ReplaceAll(r.Stdout, endpoint, "ENDPOINT")), &results); err != nil {
			t.Fatalf("%s: %+v", endpoint, r)
		}
		return results
	}
	direct := run(startFullHub(c).url)
	behind := startFullHub(c)
	n := c.Me().Serve("--hub", behind.url, "--allow-writes-from", "127.0.0.0/8")
	through := run(n.URL)

	for _, call := range slices.Sorted(maps.Keys(direct)) {
		t.Logf("%s: %.150s", call, through[call])
		if strings.HasPrefix(direct[call], "raises") != strings.HasSuffix(call, "!") {
			t.Errorf("%s: without Kettle it gives %s; only calls that end in ! should raise", call, direct[call])
		}
		if want, known := differs[call]; known && !strings.HasPrefix(through[call], want) {
			t.Errorf("%s: got %s, want %s", call, through[call], want)
		} else if known == (through[call] == direct[call]) {
			t.Errorf("%s:\n directly %s\n through  %s", call, direct[call], through[call])
		}
	}
}

func TestJavaScriptSeesTheSameHub(t *testing.T) {
	drive := func(c *cluster.Cluster, endpoint string, args ...string) func() cluster.Result {
		return javascript(c, endpoint, "", args...)
	}
	compare(t, drive, map[string]string{"listFiles, gated, no token": "raises"})
}

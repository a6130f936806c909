package clients

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// hubPython returns a driver for Python's huggingface_hub. Debian has no package of that, so these tests run only if
// HUB_PYTHON names an interpreter that can import it.
func hubPython(t *testing.T) driver {
	interpreter := os.Getenv("HUB_PYTHON")
	if interpreter == "" {
		t.Skip("set HUB_PYTHON to a Python that has huggingface_hub")
	}
	return func(c *cluster.Cluster, endpoint string, args ...string) func() cluster.Result {
		script, err := filepath.Abs("hub_driver.py")
		c.Must(err)
		user := c.Me().With("HF_ENDPOINT="+endpoint, "HF_HUB_DISABLE_XET=1", "HF_HUB_DISABLE_PROGRESS_BARS=1")
		return user.Start(interpreter, append([]string{"-B", script}, args...)...)
	}
}

func TestPythonSeesTheSameHub(t *testing.T) {
	compare(t, hubPython(t), map[string]string{"list_repo_files, gated, no token": "raises GatedRepoError"})
}

func TestPythonOutlastsARestart(t *testing.T) {
	drive := hubPython(t)
	c := cluster.New(t, 4<<20, model)
	n := c.Serve(1)[0]
	wait := drive(c, n.URL, "snapshot", model.Name, t.TempDir())
	awaitMidShard(c)
	lift := c.Inject(hub.Fault{Kind: hub.Stall})
	n.Stop()
	lift()
	n.Boot()
	r := wait()
	if r.Code != 0 || !strings.Contains(r.Stderr, "Retry") {
		t.Fatalf("the client did not retry and finish: %+v", r)
	}
	c.Holds(r.Stdout, model.Name)
}

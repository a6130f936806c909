package delivery

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// Tools such as `aws s3 sync` pass over a file that is older than their last look at it.
func TestWeightsThatReplaceOthersAreDatedByTheirPull(t *testing.T) {
	weights := []hub.File{{Path: "model.safetensors", Size: 2 << 20}}
	c := cluster.New(t, 0, hub.Repo{Name: "org/one", Files: weights}, hub.Repo{Name: "org/two", Files: weights}, hub.Repo{Name: "org/three", Files: weights})
	n, to := c.Serve(1)[0], c.TempDir()
	pull := func(name string) (copied bool) {
		began := time.Now()
		r := n.Run(0, "kettle", "pull", name, "--data", n.Data, "--to", to)
		c.Holds(to, name)
		info, err := os.Stat(filepath.Join(to, weights[0].Path))
		c.Must(err)
		if early := began.Sub(info.ModTime()); early > vfs.Backdate {
			t.Errorf("%s is dated %v before its pull", name, early)
		}
		return strings.Contains(r.Stderr, "Copying")
	}
	n.Run(0, "kettle", "prefetch", "org/two", "--all", "--data", n.Data)
	for _, name := range []string{"org/one", "org/two", "org/three", "org/one"} {
		if pull(name) {
			t.Errorf("%s was copied", name)
		}
	}
}

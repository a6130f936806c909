package coding

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/weights"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// Nothing limits the links here, and the last step is cut into other shards.
func TestPublishedStepsReachAWorkerAsDeltasOnAFastLink(t *testing.T) {
	c := cluster.New(t, 0)
	trainer := c.Me().Serve("--namespace", "team")
	c.Me().Serve()
	worker := c.Me().Serve("--spot")
	c.Settle()
	trainer.Run(0, "kettle", "init", "--data", trainer.Data)
	checkpoint := first
	for i, shards := range []int{2, 2, 3} {
		checkpoint.Shards = shards
		checkpoint.History = append(checkpoint.History, weights.Training{Change: weights.Step, Label: fmt.Sprint(i)})
		dir, target := c.Me().Home, fmt.Sprintf("team/policy@step-%d", i)
		for n, shard := range checkpoint.Files() {
			c.Must(os.WriteFile(filepath.Join(dir, fmt.Sprintf("model-%d.safetensors", n)), shard.Bytes(), 0o644))
		}
		trainer.Run(0, "kettle", "publish", "--data", trainer.Data, dir, target, "--keep", "2")
		var last struct{ Received status.Bytes }
		for event := range strings.Lines(worker.Run(0, "kettle", "pull", "--data", worker.Data, target, "--to", fmt.Sprint(i), "--json").Stdout) {
			c.Must(json.Unmarshal([]byte(event), &last))
		}
		if want, got := c.Me().Run(0, "kettle", "hash", dir).Stdout, worker.Run(0, "kettle", "hash", fmt.Sprint(i)).Stdout; got != want {
			t.Fatalf("step %d arrived as %s, want %s", i, got, want)
		}
		// On a machine that is very short of CPU, some frames go raw by design.
		if got := last.Received; i > 0 && got.Saved == 0 {
			t.Errorf("step %d, in %d shards, came with no delta: %+v", i, shards, got)
		}
		t.Logf("step %d: %+v", i, last.Received)
	}
}

package pull_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAPullByAFilesIdentifierReplacesNothing(t *testing.T) {
	hasher := manifest.NewHasher()
	hasher.Write([]byte("weights"))
	for _, there := range []string{"", "weights", "my code", "my only copy"} {
		to := t.TempDir()
		if there != "" {
			if err := os.WriteFile(filepath.Join(to, "train.py"), []byte(there), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		p := pull.New(pull.Request{Target: source.Target{ID: hasher.File().ID()}, To: to, Force: true}, new(notes))
		_, err := run(t, p, &localtest.Node{Files: map[string]string{"train.py": "weights"}})
		if there == "" || there == "weights" {
			there = "weights"
			if err != nil {
				t.Error(err)
			}
		} else if !errcode.Is(err, errcode.Disk) {
			t.Errorf("over %q: got %v", there, err)
		}
		wantFiles(t, to, map[string]string{"train.py": there})
	}
}

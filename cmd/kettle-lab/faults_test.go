package main

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/runner"
)

// TestFaults runs real nodes through every small fault scenario, on a fresh seed,
// and has the checker judge each run.
func TestFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("the fault scenarios start real nodes")
	}
	t.Parallel()
	kettle, err := client.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob("../../scenarios/faults/*.toml")
	if len(paths) == 0 {
		t.Fatal("found no scenarios")
	}
	// A scenario mostly waits for its origin link, so more of them can run at once
	// than the testing package would allow.
	var group errgroup.Group
	group.SetLimit(min(8, 2*runtime.NumCPU()))
	for _, path := range paths {
		group.Go(func() error {
			t.Run(strings.TrimSuffix(filepath.Base(path), ".toml"), func(t *testing.T) { testScenario(t, kettle, path) })
			return nil
		})
	}
	_ = group.Wait() // the subtests report for themselves
}

func testScenario(t *testing.T, kettle, path string) {
	// Not t.TempDir: a failed run's logs and history must outlast the test.
	out, err := os.MkdirTemp("", "kettle-fault-")
	if err != nil {
		t.Fatal(err)
	}
	err = runScenario(t.Context(), path, runOptions{client: "kettle", kettle: kettle, out: out}, t.Output(), t.Output())
	if err != nil && !errors.Is(err, runner.ErrNeedsRoot) {
		t.Fatal(err)
	}
	os.RemoveAll(out)
	if err != nil {
		lacks(t, "root")
	}
}

func TestDemo(t *testing.T) {
	if testing.Short() {
		t.Skip("the demo starts real nodes")
	}
	t.Parallel()
	out, err := lab(t, "demo", "--set", "site.nodes=2", "--set", "repo.size=4MiB").CombinedOutput()
	if err != nil || !strings.Contains(string(out), "6 nodes have the release") {
		t.Errorf("%v\n%s", err, out)
	}
}

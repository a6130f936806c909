package upgrade

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// eachFormat runs a test for each release whose format had no table of what is kept.
func eachFormat(t *testing.T, test func(t *testing.T, commit string)) {
	t.Parallel()
	for _, commit := range []string{cluster.Format1, cluster.Format2} {
		t.Run(commit, func(t *testing.T) { test(t, commit) })
	}
}

// everyFormat runs a test for each earlier release.
func everyFormat(t *testing.T, test func(t *testing.T, commit string)) {
	t.Parallel()
	for _, commit := range []string{cluster.Format1, cluster.Format2, cluster.Format3, cluster.Format4} {
		t.Run(commit, func(t *testing.T) { test(t, commit) })
	}
}

func kettle(n *cluster.Node, code int, command string, args ...string) cluster.Result {
	return n.Run(code, "kettle", append([]string{command, "--data", n.Data}, args...)...)
}

func model(name string) hub.Repo {
	return hub.Repo{Name: name, Files: []hub.File{{Path: "config.json", Size: 100, Plain: true}, {Path: "weights.bin", Size: 3 << 20}}}
}

func TestWhatAnEarlierReleaseStoredOpensWhole(t *testing.T) { everyFormat(t, opensWhole) }

func opensWhole(t *testing.T, commit string) {
	c := cluster.New(t, 0, model("org/cached"), model("org/pinned"), model("org/held"))
	old := c.Me().Running(commit)
	n := old.Serve()
	added, content := filepath.Join(n.Home, "added.bin"), bytes.Repeat([]byte("added"), 1<<20)
	c.Must(os.WriteFile(added, content, 0o644))
	id := kettle(n, 0, "add", added).Stdout
	kettle(n, 0, "pull", "org/cached", "--to", "first/cached")
	kettle(n, 0, "pull", "org/pinned", "--to", "first/pinned")
	kettle(n, 0, "pin", "org/pinned")
	held := kettle(n, 0, "path", "org/held", "--hold", "1h").Stdout
	n.Stop()
	c.Must(os.RemoveAll(filepath.Join(n.Home, "first")))
	c.Must(os.Remove(added))

	c.Inject(hub.Fault{Kind: hub.Outage})
	n.Upgrade()
	for _, name := range []string{"org/cached", "org/pinned", "org/held"} {
		kettle(n, 0, "pull", name, "--to", name)
		c.Holds(filepath.Join(n.Home, name), name)
	}
	kettle(n, 0, "pull", id, "--to", "again")
	pulled, err := filepath.Glob(filepath.Join(n.Home, "again", "[^.]*"))
	if err != nil || len(pulled) != 1 {
		t.Fatalf("the addition came as %v (%v)", pulled, err)
	}
	if got, err := os.ReadFile(pulled[0]); !bytes.Equal(got, content) {
		t.Errorf("the addition has changed (%v)", err)
	}

	c.Must(os.RemoveAll(filepath.Join(n.Home, "org")))
	kettle(n, 0, "gc", "--unused-for", "1ns")
	c.Holds(held, "org/held")
	kettle(n, 0, "pull", "org/pinned", "--to", "last")
	c.Holds(filepath.Join(n.Home, "last"), "org/pinned")

	n.Stop()
	refusal := old.Run(7, "kettle", "serve", "--data", n.Data, "--hub", c.Hub.URL(cluster.Site), "--site", cluster.Site,
		"--listen", n.Listen, "--join", n.Listen, "--key-file", "key")
	if !strings.Contains(refusal.Stderr, "store format 5") {
		t.Errorf("the earlier release does not refuse the converted folder: %s", refusal.Stderr)
	}
}

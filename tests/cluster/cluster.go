// Package cluster runs real kettle processes on loopback against the lab's hub, for
// tests that look at a node from outside. The test binary itself acts as kettle.
package cluster

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/cli"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// Site is the name of every cluster's one site.
const Site = "here"

// Patience bounds every wait. It is for failing tests, not for timing.
const Patience = 2 * time.Minute

// binary is a copy of the test binary that every user can run.
var binary string

// Main is the body of a TestMain.
func Main(m *testing.M) {
	if filepath.Base(os.Args[0]) == "kettle" {
		os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr))
	}
	dir, err := os.MkdirTemp("", "kettle-test-")
	if err == nil {
		defer os.RemoveAll(dir)
		binary = filepath.Join(dir, "kettle")
		err = install(dir)
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

func install(dir string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	program, err := os.ReadFile(self)
	if err != nil {
		return err
	}
	if err := os.WriteFile(binary, program, 0o755); err != nil {
		return err
	}
	return os.Chmod(dir, 0o755)
}

// Missing skips a test that lacks something, or fails it under CI.
func Missing(t *testing.T, what string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal("this test needs " + what)
	}
	t.Skip("this test needs " + what)
}

// Cluster is a hub, and the nodes of one site.
type Cluster struct {
	*testing.T
	Hub   *hub.Hub
	Nodes []*Node
	// Key is the fleet key of the nodes that start from now on.
	Key auth.Key

	dir string
	// named is set once a node of any site has been given a namespace, and founded once Settle has acted on that.
	named   *atomic.Bool
	founded bool
}

// New starts a hub with one site, and no nodes. The test runs in parallel.
func New(t *testing.T, rate int64, repos ...hub.Repo) *Cluster {
	t.Parallel()
	c := &Cluster{T: t, Key: auth.NewKey(), named: new(atomic.Bool)}
	var err error
	c.dir, err = os.MkdirTemp(filepath.Dir(binary), "")
	c.Must(err)
	t.Cleanup(func() { _ = os.RemoveAll(c.dir) })
	c.Must(os.Chmod(c.dir, 0o755))
	c.Hub, err = hub.Start(hub.Config{Sites: []hub.Site{{Name: Site, Rate: rate}}, Repos: repos})
	c.Must(err)
	t.Cleanup(c.Hub.Close)
	return c
}

// NewSite returns a second site of the same fleet, with no nodes. Start them with the flag --site.
func (c *Cluster) NewSite() *Cluster {
	return &Cluster{T: c.T, Hub: c.Hub, Key: c.Key, dir: c.dir, named: c.named}
}

// Must ends the test on an error.
func (c *Cluster) Must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// Await waits until something is so.
func (c *Cluster) Await(what string, so func() bool) {
	c.Helper()
	// Most conditions run a command, so a long wait looks less often.
	for began := time.Now(); !so(); time.Sleep(min(10*time.Millisecond+time.Since(began)/20, 200*time.Millisecond)) {
		if time.Since(began) > Patience {
			c.Fatal("gave up waiting until " + what)
		}
	}
}

// Inject makes the hub misbehave.
func (c *Cluster) Inject(f hub.Fault) (lift func()) {
	lift, err := c.Hub.Inject(f)
	c.Must(err)
	return lift
}

// Holds checks that a folder has the files of a repository's first commit.
func (c *Cluster) Holds(dir, repo string) {
	c.Helper()
	for _, f := range c.Hub.Versions(repo, hub.DefaultBranch)[0].Files {
		content, err := os.ReadFile(filepath.Join(dir, f.Path))
		if err != nil || fmt.Sprintf("%x", sha256.Sum256(content)) != f.SHA256 {
			c.Errorf("%s in %s is not the hub's (%v)", f.Path, dir, err)
		}
	}
}

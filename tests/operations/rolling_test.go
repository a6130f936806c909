//go:build linux

package operations

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/time/rate"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
)

// Nothing but a goodbye lets these sites stop waiting for a node.
var waitForEver = []string{"--dead-after", "1h", "--restart-grace", "1h", "--split-wait", "forever"}

// A file of one piece has no slack, so its lease can go to a second node only if
// the first hands it back. Killing that node instead shows that this is so.
func TestShutdownHandsLeasesBack(t *testing.T) {
	for _, leaver := range []string{"member", "coordinator", "killed member"} {
		t.Run(leaver, func(t *testing.T) {
			s := newSite(t, 3, waitForEver, repo("org/small", 1, 250<<10))
			s.link.SetLimit(16 << 10)
			i := slices.IndexFunc(s.nodes, func(n *node) bool { return (n.status().Coordinator == n.listen) == (leaver == "coordinator") })
			fetcher, other := s.nodes[i], s.nodes[(i+1)%3]
			fetcher.pull("org/small")
			s.await("the origin is sending", func() bool { return fetcher.status().Leases == 1 && s.originBytes() > 0 })
			finish := other.pull("org/small")
			s.await("another node waits for the file", func() bool { return len(other.status().Files) == 1 })

			if leaver == "killed member" {
				s.check(fetcher.daemon.cmd.Process.Kill())
				s.await("the site waits for it", func() bool { return strings.Contains(other.status().Diagnosis, "only a silent node") })
				return
			}
			fetcher.stop()
			s.link.SetLimit(rate.Inf)
			finish()
			if got := other.status().Received.Origin; got != 250<<10 {
				t.Errorf("the other node fetched %d bytes, want the whole file", got)
			}
		})
	}
}

const (
	shards    = 2
	shardSize = 32 << 20
)

// rollThroughPull runs rounds in which every node restarts in turn, all during one
// pull on each. After each round every pull must be unfinished, and moving.
func rollThroughPull(t *testing.T, rounds ...func(*node)) *site {
	s := newSite(t, 4, waitForEver, private(repo("org/model", shards, shardSize)))
	s.link.SetLimit(1 << 20)
	finish := s.pullAll("org/model")
	awaitProgress := func() {
		for _, n := range s.nodes {
			before := n.status().Received.Site
			s.await("pieces move between peers", func() bool { return n.status().Received.Site > before })
		}
	}
	awaitProgress()
	for _, change := range rounds {
		for _, n := range s.nodes {
			change(n)
			n.stop()
			n.start()
			s.awaitWhole()
		}
		awaitProgress()
	}
	s.link.SetLimit(rate.Inf)
	finish()
	ratio := float64(s.originBytes()) / (shards * shardSize)
	if t.Logf("the origin sent %.3f times the release", ratio); ratio > 1.3 {
		t.Error("that is over the bound")
	}
	return s
}

func TestRollingRestart(t *testing.T) { rollThroughPull(t, func(*node) {}) }

func TestRollingKeyRotation(t *testing.T) {
	fresh := auth.NewKey()
	s := rollThroughPull(t,
		func(n *node) { n.setKeys(n.site.key, fresh) },
		func(n *node) { n.setKeys(fresh, n.site.key) },
		func(n *node) { n.setKeys(fresh) },
	)
	outsider := s.addNode() // It has the old key.
	outsider.start()
	s.await("the old key is refused", func() bool {
		return strings.Contains(strings.Join(outsider.status().Warnings, ""), "another fleet key")
	})
	s.contains(outsider.run(1, "doctor"), "fail  seeds", "another fleet key")
}

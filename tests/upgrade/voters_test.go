package upgrade

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func mustPublish(c *cluster.Cluster, n *cluster.Node, tag string) {
	c.Helper()
	if r := publish(c, n, tag, "team/policy@"+tag); r.Code != 0 {
		c.Fatalf("%+v", r)
	}
}

// Names wait while the voters speak different protocols, and never answer wrongly.
func TestASiteWithVotersKeepsItsTagsThroughItsUpgradeAndNeedsNoFounding(t *testing.T) {
	t.Parallel()
	const waited = 5
	for _, commit := range []string{cluster.Format3, cluster.Format4} {
		for _, size := range []int{2, 4} {
			t.Run(fmt.Sprint(commit, ", ", size, " machines"), func(t *testing.T) {
				c := cluster.New(t, 0)
				for range size {
					c.Me().Running(commit).Serve("--namespace", "team")
				}
				c.Settle()
				mustPublish(c, c.Nodes[0], "old")
				for _, n := range c.Nodes[:size-1] {
					n.Stop()
					n.Upgrade()
					n.Run(0, "sh", "-c", "mkdir -p other; echo other >other/word")
					if r := n.Start("kettle", "publish", "--data", n.Data, "other", "team/policy@old", "--timeout", "2s")(); r.Code != 2 && r.Code != waited {
						t.Errorf("publishing other files under the old tag: %+v", r)
					}
					if r := n.Start("kettle", "pull", "--data", n.Data, "team/policy@old", "--timeout", "2s")(); r.Code != 0 && r.Code != waited {
						t.Errorf("pulling the old tag: %+v", r)
					}
				}
				c.Nodes[size-1].Stop()
				c.Nodes[size-1].Upgrade()
				c.Gather()
				for i, n := range c.Nodes {
					mustPublish(c, n, fmt.Sprint("new", i))
				}
				for _, n := range c.Nodes {
					n.Kill()
				}
				for _, n := range c.Nodes {
					n.Boot()
				}
				mustPublish(c, c.Nodes[1], "last")
				kettle(c.Nodes[0], 3, "pull", "team/policy@none")
				if word, _ := pulled(c, c.Nodes[0], "team/policy@old"); word != "old" {
					t.Errorf("the old tag gives %q", word)
				}
			})
		}
	}
}

func TestOneMachineThatWasMissedInAnUpgradeMakesNoOtherReady(t *testing.T) {
	c := cluster.New(t, 0)
	site := c.Serve(5)
	n := site[4]
	old := c.Me().Running(cluster.Format2).Serve("--join", n.Listen)
	n.Restart("--join", old.Listen)
	c.Await("its site is on the disk", func() bool { return state.ReadRoster(n.Data, cluster.Site).Edition.Size.Machines >= len(site) })
	for _, other := range site[:4] {
		other.Pause()
	}
	c.Await("it has met the old machine", func() bool { return len(statusOf(c, n).OtherProtocols) == 1 })
	c.Await("it is not ready", func() bool {
		code, why := get(c, n.URL+"/readyz")
		return code == http.StatusServiceUnavailable && strings.Contains(why, "majority") && len(statusOf(c, n).OtherProtocols) == 1
	})
}

// Two machines leave, so the third lists only itself. It cannot tell whether the two have published since it was stopped.
func TestAMachineThatWasLeftAloneDeniesNoTagAfterItsUpgrade(t *testing.T) {
	t.Parallel()
	const waited = 5
	for _, commit := range []string{cluster.Format2, cluster.Format3} {
		t.Run(commit, func(t *testing.T) {
			c := cluster.New(t, 0)
			for range 3 {
				c.Me().Running(commit).Serve("--namespace", "team", "--restart-grace", "1s")
			}
			c.Settle()
			alone, left := c.Nodes[0], c.Nodes[1:]
			mustPublish(c, alone, "old")
			for _, n := range left {
				n.Stop()
			}
			c.Await("its roster has no other voter", func() bool {
				roster := alone.Run(0, "cat", filepath.Join(alone.Data, "roster")).Stdout
				return !strings.Contains(roster, "\n"+left[0].Listen) && !strings.Contains(roster, "\n"+left[1].Listen)
			})
			alone.Stop()
			alone.Upgrade()
			if r := alone.Start("kettle", "pull", "--data", alone.Data, "team/policy@unknown", "--timeout", "5s")(); r.Code != waited {
				t.Errorf("pulling a tag that the others may have: %+v", r)
			}
			for _, n := range left {
				n.Upgrade()
			}
			mustPublish(c, alone, "new")
			kettle(alone, 3, "pull", "team/policy@unknown")
		})
	}
}

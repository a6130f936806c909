package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAnUpgradedSiteRemembersItsMembersAndAMachineThatHasLeft(t *testing.T) {
	eachFormat(t, func(t *testing.T, commit string) {
		c := cluster.New(t, 0, model("org/model"))
		for range 3 {
			c.Me().Running(commit).Serve("--restart-grace", "1s")
		}
		c.Settle()
		adder, added := c.Nodes[2], filepath.Join(c.Nodes[2].Home, "added.bin")
		c.Must(os.WriteFile(added, []byte("added"), 0o644))
		id := strings.TrimSpace(kettle(adder, 0, "add", added).Stdout)
		adder.Stop()
		for _, n := range c.Nodes[:2] {
			c.Await("it has left the roster", func() bool {
				text, _ := os.ReadFile(filepath.Join(n.Data, "roster"))
				return strings.Contains(string(text), "dead "+adder.Listen)
			})
		}
		c.Nodes[1].Stop()
		c.Nodes[0].Stop()
		c.Nodes[0].Upgrade()
		c.Nodes[1].Upgrade()

		kettle(c.Nodes[1], 0, "pull", "org/model", "--to", "model", "--timeout", "1m")
		kettle(c.Nodes[1], 5, "pull", id, "--to", "early", "--timeout", "3s")
		adder.Upgrade()
		c.Gather()
		kettle(c.Nodes[1], 0, "pull", id, "--to", "late", "--timeout", "1m")
		c.Found()
		kettle(c.Nodes[1], 3, "pull", strings.Repeat("ab", 32), "--to", "never", "--timeout", "1m")
	})
}

package upgrade

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// Each machine gives up its vote as it stops, so the last to be upgraded has the only one.
func TestTheWarningInARolloutNamesTheMachineThatIsLeft(t *testing.T) {
	c := cluster.New(t, 0, model("org/model"))
	for range 4 {
		c.Me().Running(cluster.Format4).Serve()
	}
	c.Settle()
	old, upgraded := c.Nodes[0], c.Nodes[1:]
	c.Await("the site is on the disks", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(n *cluster.Node) bool {
			roster, _ := os.ReadFile(filepath.Join(n.Data, "roster"))
			return slices.ContainsFunc(upgraded, func(other *cluster.Node) bool { return !bytes.Contains(roster, []byte(other.Listen)) })
		})
	})
	for _, n := range upgraded {
		n.Stop()
		n.Upgrade()
	}
	var warning string
	c.Await("the warning counts the upgraded machines, and names the other", func() bool {
		s := statusOf(c, upgraded[0])
		i := slices.IndexFunc(s.Warnings, func(w string) bool { return strings.Contains(w, "only 3 of the site's 4 nodes can be reached") })
		if i >= 0 {
			warning = s.Warnings[i]
		}
		return s.Members == 3 && strings.Contains(warning, old.Listen+" runs a release of Kettle with another protocol")
	})
	if strings.Contains(warning, "give-up") {
		t.Errorf("the warning is %q", warning)
	}
}

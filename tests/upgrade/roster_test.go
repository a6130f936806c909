package upgrade

import (
	"context"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/cli/config"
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

// A daemon that has a roster starts although none of its seeds' names can be looked up.
func TestTheFirstStartAfterAnUpgradeNeedsNoNameServer(t *testing.T) {
	c := cluster.New(t, 0)
	n, other := c.Me().Running(cluster.Format4).Serve(), c.Me().Running(cluster.Format4).Serve()
	c.Settle()
	c.Await("the site is on the disk", func() bool {
		roster, _ := os.ReadFile(filepath.Join(n.Data, "roster"))
		return strings.Contains(string(roster), other.Listen)
	})
	n.Stop()
	settings := config.Settings{Data: n.Data, Site: cluster.Site, Listen: n.Listen, Hub: c.Hub.URL(cluster.Site), Memory: config.DefaultMemory}
	settings.Join, settings.KeyFile = []string{"seed.invalid:7400"}, filepath.Join(n.Home, "key")
	if _, err := settings.Resolve(t.Context(), noNames{}, netip.Addr{}); err != nil {
		t.Error(err)
	}
	c.Must(os.Remove(filepath.Join(n.Data, "roster")))
	if _, err := settings.Resolve(t.Context(), noNames{}, netip.Addr{}); err == nil {
		t.Error("it starts without a roster too")
	}
}

type noNames struct{}

func (noNames) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	return nil, &net.DNSError{Name: host, Err: "the server is down", IsTemporary: true}
}

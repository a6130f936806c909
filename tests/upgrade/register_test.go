package upgrade

import (
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// Release 0.3.0 confirms the last tag on the two machines that are left. The other four would be a quorum of today's kind.
func TestAnUpgradedSiteWaitsForItsWholeOldRegister(t *testing.T) {
	const waited = 5
	c := cluster.New(t, 0)
	for range 6 {
		c.Me().Running(cluster.Format4).Serve("--namespace", "team")
	}
	c.Settle()
	late, early := c.Nodes[:2], c.Nodes[2:]
	for _, n := range early {
		mustPublish(c, n, "old")
	}
	for _, n := range early {
		n.Stop()
	}
	mustPublish(c, late[0], "last")
	for _, n := range late {
		n.Kill()
	}
	for _, n := range early {
		n.Upgrade()
	}
	for _, n := range late {
		c.Await("status names the machine", func() bool {
			_, step, _ := strings.Cut(early[0].Status(), "kettle recover --lost")
			return strings.Contains(step, n.Listen)
		})
	}
	kettle(early[0], waited, "pull", "team/policy@last", "--timeout", "8s")

	late[0].Upgrade()
	lost := netip.MustParseAddrPort(late[1].Listen).Addr().String()
	c.Await("only the other is missing", func() bool { return strings.Contains(early[0].Status(), "--lost "+late[1].Listen+"`") })
	if said := kettle(early[0], 0, "recover", "--lost", lost).Stderr; !strings.Contains(said, "founded again") {
		t.Errorf("recover says: %s", said)
	}
	if word, _ := pulled(c, early[0], "team/policy"); word != "last" {
		t.Errorf("the latest tag gives %q", word)
	}
	mustPublish(c, early[1], "new")
}

func TestAnUpgradedSiteCountsAsFoundedOnlyIfItHadOrders(t *testing.T) {
	t.Parallel()
	for name, ordered := range map[string]bool{"with an order": true, "with only a namespace": false} {
		t.Run(name, func(t *testing.T) {
			c := cluster.New(t, 0, model("org/a"))
			for range 3 {
				c.Me().Running(cluster.Format4).Serve("--namespace", "team")
			}
			if c.Gather(); ordered {
				kettle(c.Nodes[0], 0, "keep", "org/a", "--all", "--timeout", "1m")
			}
			for _, n := range c.Nodes {
				n.Kill()
			}
			for _, n := range c.Nodes {
				n.Upgrade()
			}
			c.Gather()
			if said := kettle(c.Nodes[1], 0, "init").Stderr; strings.Contains(said, "already") != ordered {
				t.Errorf("init says: %s", said)
			}
			c.Await("the site lists its orders", func() bool {
				r := c.Nodes[1].Start("kettle", "keep", "--data", c.Nodes[1].Data)()
				return r.Code == 0 && strings.Contains(r.Stdout, "org/a") == ordered
			})
		})
	}
}

// Two machines are upgraded, with their disks or with new ones, while the other three go on as the site.
func TestTheFirstUpgradedMachinesFoundNoSecondSite(t *testing.T) {
	const waited = 5
	for command, newDisks := range map[string]bool{"init": true, "recover": false} {
		t.Run(command, func(t *testing.T) {
			c := cluster.New(t, 0)
			for range 5 {
				c.Me().Running(cluster.Format4).Serve("--namespace", "team")
			}
			c.Settle()
			first, rest := c.Nodes[:2], c.Nodes[2:]
			mustPublish(c, first[0], "old")
			args := []string{command, "--timeout", "6s"}
			for _, n := range first {
				if n.Stop(); newDisks {
					c.Must(os.RemoveAll(n.Data))
				}
				n.Upgrade()
			}
			if !newDisks {
				args = append(args, "--lost", rest[0].Listen, rest[1].Listen, rest[2].Listen)
			}
			c.Await("status names the earlier release", func() bool { return strings.Contains(first[0].Status(), "an earlier release") })
			if said := kettle(first[0], waited, args[0], args[1:]...).Stderr; !strings.Contains(said, "runs an earlier release") {
				t.Errorf("%s says: %s", command, said)
			}
			kettle(first[0], waited, "pull", "team/policy@other", "--timeout", "8s")
		})
	}
}

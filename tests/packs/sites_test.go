package packs

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// twoSites starts two sites of one node that pool their origin links.
func twoSites(t *testing.T) (c *cluster.Cluster, oslo, lima *cluster.Node) {
	c = cluster.New(t, 0)
	var err error
	c.Hub, err = hub.Start(hub.Config{
		Sites: []hub.Site{{Name: "oslo", Rate: 2 << 20}, {Name: "lima", Rate: 2 << 20}}, Repos: []hub.Repo{newRepo(dataset)},
	})
	c.Must(err)
	t.Cleanup(c.Hub.Close)
	serve := func(c *cluster.Cluster, site string, flags ...string) *cluster.Node {
		return c.Me().Serve(append([]string{"--site", site, "--hub", c.Hub.URL(site), "--hub-name", "lab", "--wan-rate", "32MiB"}, flags...)...)
	}
	lima = serve(c.NewSite(), "lima")
	oslo = serve(c, "oslo", "--remote", "lima="+lima.Listen)
	lima.Restart("--remote", "oslo="+oslo.Listen)
	return c, oslo, lima
}

func TestSitesThatPoolTheirLinksUsePacks(t *testing.T) {
	c, oslo, lima := twoSites(t)
	first, second := startPull(c, oslo), startPull(c, lima)
	first()
	second()
	for site, n := range map[string]*cluster.Node{"oslo": oslo, "lima": lima} {
		wantPacked(c, n, 4)
		for _, sent := range c.Hub.Counters(site).Files {
			if sent > fileSize {
				t.Fatalf("%s has been sent a file twice", site)
			}
		}
	}
}

func TestASiteWithoutItsHubTakesAnothersPacks(t *testing.T) {
	c, oslo, lima := twoSites(t)
	startPull(c, oslo)()
	c.Inject(hub.Fault{Kind: hub.Outage, Site: "lima"})
	startPull(c, lima)()
	wantPacked(c, lima, 4)
}

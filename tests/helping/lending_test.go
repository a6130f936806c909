package helping

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// twoSites starts the pooling sites oslo and lima, each with two nodes and an origin link of its own.
func twoSites(t *testing.T, r hub.Repo, limaFlags ...string) (oslo, lima *cluster.Cluster) {
	oslo = cluster.New(t, 0)
	var err error
	oslo.Hub, err = hub.Start(hub.Config{
		Sites: []hub.Site{{Name: "oslo", Rate: 4 * mib}, {Name: "lima", Rate: 4 * mib}}, Repos: []hub.Repo{r},
	})
	oslo.Must(err)
	t.Cleanup(oslo.Hub.Close)
	lima = oslo.NewSite()
	serve := func(c *cluster.Cluster, site string, flags ...string) {
		for range 2 {
			c.Me().Serve(append([]string{"--site", site, "--hub", c.Hub.URL(site), "--hub-name", "lab", "--wan-rate", "32MiB"}, flags...)...)
		}
	}
	serve(lima, "lima", limaFlags...)
	serve(oslo, "oslo", "--remote", "lima="+lima.Nodes[0].Listen)
	for _, n := range lima.Nodes {
		n.Restart("--remote", "oslo="+oslo.Nodes[0].Listen)
	}
	oslo.Settle()
	lima.Settle()
	return oslo, lima
}

// lent returns the share of the file that lima has fetched.
func lent(c *cluster.Cluster) float64 { return float64(c.Hub.Sent("lima")) / size }

func TestASiteLendsItsLinkAndTakesThePiecesBack(t *testing.T) {
	oslo, lima := twoSites(t, public)
	pull(oslo, oslo.Nodes[0])()
	if lent(lima) < 0.1 {
		t.Errorf("lima fetched %.2f of the file for oslo", lent(lima))
	}
	lima.Await("lima has emptied its caches", func() bool {
		return statusOf(lima, lima.Nodes[0]).Helping+statusOf(lima, lima.Nodes[1]).Helping == 0
	})
	pull(lima, lima.Nodes[0])()
	checkBound(lima, "lima", 1.05)
}

func TestASiteOptsOutOfLending(t *testing.T) {
	oslo, lima := twoSites(t, public, "--no-lending")
	pull(oslo, oslo.Nodes[0])()
	checkBound(lima, "lima", 0)
}

func TestALenderIsKilled(t *testing.T) {
	oslo, lima := twoSites(t, public)
	check := pull(oslo, oslo.Nodes[0])
	lima.Await("lima has fetched some", func() bool { return lent(lima) > 0.1 })
	for _, n := range lima.Nodes {
		n.Kill()
	}
	check()
	checkBound(oslo, "oslo", 1.05)
}

func TestAPrivateFileIsLentByItsSignedLink(t *testing.T) {
	oslo, lima := twoSites(t, private, "--allow-origin", "*")
	pull(oslo, oslo.Nodes[0])()
	if statusOf(lima, lima.Nodes[0]).Sent+statusOf(lima, lima.Nodes[1]).Sent == 0 {
		t.Error("lima has not helped")
	}
	for _, n := range lima.Nodes {
		if n.Remembers(token) {
			t.Errorf("the token has reached %s", n.Listen)
		}
	}
}

// The lab's hub keeps its files on a loopback address, which is as internal as any.
func TestALinkToAnInternalAddressIsNotFollowed(t *testing.T) {
	oslo, lima := twoSites(t, private)
	pull(oslo, oslo.Nodes[0])()
	var fetched, refused int64
	for _, n := range lima.Nodes {
		s := statusOf(lima, n)
		fetched += s.Received.Origin
		refused += s.Counts.FailedLeases
	}
	if fetched > 0 || refused == 0 {
		t.Errorf("lima fetched %d bytes, and refused %d leases", fetched, refused)
	}
}

func TestALenderWithAWrongMirrorIsNamed(t *testing.T) {
	oslo, lima := twoSites(t, public)
	_, err := oslo.Hub.Inject(hub.Fault{Kind: hub.FlipBit, Site: "lima"})
	oslo.Must(err)
	pull(oslo, oslo.Nodes[0])()
	oslo.Await("oslo names lima", func() bool {
		return strings.Contains(strings.Join(statusOf(oslo, oslo.Nodes[1]).Warnings, "\n"), `"lima" sent wrong pieces`)
	})
	if warnings := statusOf(lima, lima.Nodes[0]).Warnings; len(warnings) > 0 {
		t.Errorf("lima warns: %q", warnings)
	}
}

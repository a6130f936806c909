package helping

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// sharing returns a public repository, and a private one that has the same small file.
func sharing() (open, closed hub.Repo) {
	common := hub.File{Path: ".gitattributes", Size: 1500, Plain: true, Content: "common"}
	open = hub.Repo{Name: repo, Files: []hub.File{common, {Path: "config.json", Size: 900, Plain: true}}}
	closed = hub.Repo{Name: "org/private", Files: []hub.File{common}, Access: hub.Private, Tokens: []string{token}}
	return open, closed
}

func pullAs(n *cluster.Node, token string, code int, args ...string) {
	n.With("HF_TOKEN="+token).Run(code, "kettle", append([]string{"pull", "--data", n.Data, "--timeout", "1m"}, args...)...)
}

func TestAFileThatIsPrivateElsewhereNeedsNoRouteOfItsOwn(t *testing.T) {
	open, closed := sharing()
	c := cluster.New(t, 0, open, closed)
	inside, gateways := firewalled(c, 1)
	pullAs(gateways[0], token, 0, closed.Name)
	pullAs(inside[1], "", 0, open.Name)
}

func TestAHelperIsNoWayRoundTheProof(t *testing.T) {
	const denied = 4
	bait, closed := sharing()
	c := cluster.New(t, 0, bait, closed)
	inside, gateways := firewalled(c, 1)
	pullAs(gateways[0], token, 0, closed.Name)
	c.Inject(hub.Fault{Kind: hub.FlipBit, Path: ".gitattributes"})
	pullAs(inside[1], "", denied, bait.Name)
}

func TestAFileThatIsPrivateElsewhereComesDuringAnOutage(t *testing.T) {
	open, closed := sharing()
	c := cluster.New(t, 0, open, closed)
	nodes := c.Serve(3)
	pullAs(nodes[0], "", 0, open.Name)
	pullAs(nodes[0], token, 0, closed.Name)
	for range 2 { // The second pull has the hub asked, so this node's listing is the newest.
		pullAs(nodes[1], "", 0, open.Name, "config.json")
	}
	c.Inject(hub.Fault{Kind: hub.Outage})
	pullAs(nodes[2], "", 0, open.Name)
}

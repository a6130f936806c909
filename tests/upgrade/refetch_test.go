package upgrade

import (
	"fmt"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAPrivateFileOfTheFirstFormatIsNotFetchedAgain(t *testing.T) {
	repo := model("org/private")
	repo.Access, repo.Tokens = hub.Private, []string{"token"}
	c := cluster.New(t, 0, repo)
	n := c.Me().With("HF_TOKEN=token").Running(cluster.Format1).Serve()
	kettle(n, 0, "pull", repo.Name, "--copy", "--to", "first")
	n.Stop()
	first := c.Hub.Sent(cluster.Site)

	n.Upgrade()
	kettle(n, 0, "pull", repo.Name, "--copy", "--to", "again")
	var bug error
	if again := c.Hub.Sent(cluster.Site) - first; again > first*3/10 {
		bug = fmt.Errorf("the hub sent %d bytes, and %d more after the upgrade", first, again)
	}
	knownissue.Expect(t, bug)
}

package addresses

import (
	"errors"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAnUnfinishedRemovalByIdentifierNamesTheCommit(t *testing.T) {
	c, operator, _ := afterAGoodbye(t)
	me := operator.With("KETTLE_DATA=" + operator.Data)
	id := strings.Fields(me.Run(0, "kettle", "hash", me.Run(0, "kettle", "pull", "org/model", "--to", "got").Stdout).Stdout)[0]
	if said := me.Run(5, "kettle", "rm", id, "--all").Stderr; !strings.Contains(said, c.Hub.Versions("org/model", hub.DefaultBranch)[0].Commit) {
		t.Error(said)
	}
}

func TestALabelSelectsNoAbsentMachineWithoutItAfterARestart(t *testing.T) {
	c, operator, away := afterAGoodbye(t, "--label", "pool=cpu")
	rest := c.Nodes[:2]
	for _, n := range rest {
		n.Stop()
	}
	for _, n := range rest {
		n.Boot()
	}
	c.Await("the site lists the machine", func() bool {
		list := operator.Start("kettle", "nodes", "--data", operator.Data, "--json")().Stdout
		return strings.Contains(list, away.Listen) && strings.Count(list, `"up"`) == len(rest)
	})
	var bug error
	if r := operator.Start("kettle", "pin", "--data", operator.Data, "--label", "pool=gpu", "org/model")(); strings.Contains(r.Stdout, away.Listen) {
		bug = errors.New(r.Stdout)
	}
	knownissue.Expect(t, bug)
}

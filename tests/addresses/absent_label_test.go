package addresses

import (
	"errors"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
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
	for _, n := range c.Nodes[:2] {
		n.Stop()
	}
	bootWithout(c, operator, away)
	if err := selects(operator, away, "pool=gpu"); err != nil {
		t.Error(err)
	}
	if selects(operator, away, "pool=cpu") == nil {
		t.Error("its own label does not select it")
	}
}

func TestALabelSelectsNoMachineWithoutItThatStoppedWithItsSite(t *testing.T) {
	c := cluster.New(t, 0)
	c.Me().Serve()
	operator, away := c.Me().Serve(), c.Me().Serve("--label", "pool=cpu")
	c.Settle()
	for _, n := range c.Nodes {
		n.Kill()
	}
	bootWithout(c, operator, away)
	if err := selects(operator, away, "pool=gpu"); err != nil {
		t.Error(err)
	}
	if selects(operator, away, "pool=cpu") == nil {
		t.Error("its own label does not select it")
	}
}

// selects returns an error that has the output of a command, if that names a machine.
func selects(operator, machine *cluster.Node, label string) error {
	if r := operator.Start("kettle", "pin", "--data", operator.Data, "--label", label, "org/model")(); strings.Contains(r.Stdout, machine.Listen) {
		return errors.New(r.Stdout)
	}
	return nil
}

func bootWithout(c *cluster.Cluster, operator, away *cluster.Node) {
	rest := c.Nodes[:2]
	for _, n := range rest {
		n.Boot()
	}
	c.Await("the site lists the machine", func() bool {
		list := operator.Start("kettle", "nodes", "--data", operator.Data, "--json")().Stdout
		return strings.Contains(list, away.Listen) && strings.Count(list, `"up"`) == len(rest)
	})
}

func TestAMachineWhoseDrainWasRefusedIsMissed(t *testing.T) {
	c := cluster.New(t, 0)
	for range 3 {
		c.Me().Serve("--restart-grace", "1s")
	}
	c.Settle()
	operator, away := c.Nodes[0].With("KETTLE_DATA="+c.Nodes[0].Data), c.Nodes[2]
	away.Run(0, "sh", "-c", "echo weights >w")
	id := away.Run(0, "kettle", "add", "--data", away.Data, "w").Stdout
	away.Run(2, "kettle", "drain", "--data", away.Data)
	away.Stop()
	c.Await("it has left the roster", func() bool { return strings.Contains(operator.Start("kettle", "nodes", "--json")().Stdout, `"gone"`) })
	operator.Run(5, "kettle", "rm", id, "--all")
}

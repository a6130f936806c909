package addresses

import (
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestACommandForAllMachinesNamesOneThatIsRestarting(t *testing.T) {
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: []hub.File{{Path: "w.bin", Size: 1 << 20}}})
	for range 3 {
		c.Me().Serve("--restart-grace", "10m", "--dead-after", "20m")
	}
	c.Settle()
	operator, away := c.Nodes[1], c.Nodes[2]
	operator.Run(0, "kettle", "prefetch", "--data", operator.Data, "--all", "--expect", "3", "org/model")
	away.Stop()
	for _, command := range []string{"prefetch", "pin", "unpin", "rm"} {
		c.Await(command+" names the machine", func() bool {
			r := operator.Run(5, "kettle", command, "--data", operator.Data, "--all", "--patience", "1s", "org/model")
			return strings.Contains(r.Stdout+r.Stderr, away.Listen)
		})
	}
}

func TestACommandForAllMachinesNamesOneThatHasLongBeenPaused(t *testing.T) {
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: []hub.File{{Path: "w.bin", Size: 1 << 20}}})
	for range 3 {
		c.Me().Serve("--dead-after", "4s", "--restart-grace", "2s")
	}
	c.Settle()
	operator, paused := c.Nodes[1], c.Nodes[2]
	operator.Run(0, "kettle", "prefetch", "--data", operator.Data, "--all", "--expect", "3", "org/model")
	saved := func(voters int) func() bool {
		return func() bool { return len(state.ReadRoster(operator.Data, cluster.Site).Members) == voters }
	}
	c.Await("every machine has a vote", saved(3))
	paused.Signal(syscall.SIGSTOP)
	c.Await("the site goes on without the machine", saved(2))
	for _, command := range []string{"prefetch", "pin", "unpin", "rm"} {
		c.Await(command+" names the machine", func() bool {
			r := operator.Run(5, "kettle", command, "--data", operator.Data, "--all", "--patience", "1s", "org/model")
			return strings.Contains(r.Stdout+r.Stderr, paused.Listen)
		})
	}
}

func TestACommandForAllMachinesNamesOneThatHasLeft(t *testing.T) {
	c, operator, away := afterAGoodbye(t, "--spot")
	for _, command := range []string{"pin", "unpin", "rm"} {
		c.Await(command+" names the machine", func() bool {
			r := operator.Start("kettle", command, "--data", operator.Data, "--all", "org/model")()
			return r.Code == 0 && strings.Contains(r.Stderr, away.Listen) && strings.Contains(r.Stderr, "was not asked")
		})
	}
}

func TestACommandForAllMachinesFailsForALastingOneThatHasLeft(t *testing.T) {
	_, operator, away := afterAGoodbye(t)
	for _, command := range []string{"pin", "unpin", "rm"} {
		if r := operator.Run(5, "kettle", command, "--data", operator.Data, "--all", "org/model"); !strings.Contains(r.Stdout, away.Listen) {
			t.Errorf("%s says %s", command, r.Stdout)
		}
	}
	operator.Run(5, "kettle", "rm", "--data", operator.Data, "--all", "org/model")
	operator.Run(0, "kettle", "gc", "--data", operator.Data, "--all")
	operator.Run(0, "kettle", "give-up", "--data", operator.Data)
	operator.Run(3, "kettle", "rm", "--data", operator.Data, "--all", "org/model")
}

// afterAGoodbye returns a site in which a machine with some flags has had a model, and has left.
func afterAGoodbye(t *testing.T, flags ...string) (_ *cluster.Cluster, operator, away *cluster.Node) {
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: []hub.File{{Path: "w.bin", Size: 1 << 20}}})
	c.Me().Serve("--restart-grace", "1s")
	operator, away = c.Me().Serve("--restart-grace", "1s"), c.Me().Serve(append(flags, "--restart-grace", "1s")...)
	c.Settle()
	operator.Run(0, "kettle", "prefetch", "--data", operator.Data, "--all", "--expect", "3", "org/model")
	away.Stop()
	c.Await("it has left the roster", func() bool {
		return strings.Contains(operator.Start("kettle", "nodes", "--data", operator.Data, "--json")().Stdout, `"gone"`)
	})
	return c, operator, away
}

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
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: []hub.File{{Path: "w.bin", Size: 1 << 20}}})
	for range 3 {
		c.Me().Serve("--restart-grace", "1s")
	}
	c.Settle()
	operator, away := c.Nodes[1], c.Nodes[2]
	operator.Run(0, "kettle", "prefetch", "--data", operator.Data, "--all", "--expect", "3", "org/model")
	away.Stop()
	c.Await("it has left the roster", func() bool { return len(state.ReadRoster(operator.Data, cluster.Site).Listed()) == 2 })
	for _, command := range []string{"pin", "unpin", "rm"} {
		c.Await(command+" names the machine", func() bool {
			r := operator.Start("kettle", command, "--data", operator.Data, "--all", "org/model")()
			return strings.Contains(r.Stderr, away.Listen) && strings.Contains(r.Stderr, "was not asked")
		})
	}
}

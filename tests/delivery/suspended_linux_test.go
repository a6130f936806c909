package delivery

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// suspendedPull returns a pull that runs a node, once the process that victim chooses has been suspended.
func suspendedPull(t *testing.T, victim func(t *testing.T, pull int) int) (c *cluster.Cluster, me cluster.User, first *exec.Cmd) {
	c = cluster.New(t, 0, public)
	me = c.Me()
	me = me.With("KETTLE_DATA="+filepath.Join(me.Home, "data"), "KETTLE_HUB="+c.Hub.URL(cluster.Site))
	lift := c.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	first = me.Command("kettle", "pull", public.Name, "--to", "first")
	first.SysProcAttr = cmp.Or(first.SysProcAttr, new(syscall.SysProcAttr))
	first.SysProcAttr.Setpgid = true // as a shell does
	c.Must(first.Start())
	c.Cleanup(func() { _, _ = first.Process.Kill(), first.Wait() })
	c.Await("the first pull runs the node", func() bool { return len(c.Hub.Log().Responses) > 0 })
	pid := victim(t, first.Process.Pid)
	c.Must(syscall.Kill(-pid, syscall.SIGSTOP)) // Ctrl-Z stops a whole group.
	c.Await("it is suspended", func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		return strings.Contains(string(status), "stopped")
	})
	lift()
	return c, me, first
}

func nodeOf(t *testing.T, pull int) (node int) {
	stats, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range stats {
		text, _ := os.ReadFile(path)
		if _, rest, _ := strings.Cut(string(text), ") "); strings.HasPrefix(rest[min(len(rest), 1):], fmt.Sprintf(" %d ", pull)) {
			_, _ = fmt.Sscan(string(text), &node)
			return node
		}
	}
	t.Fatal("the pull has no child")
	return 0
}

func TestAPullCanBeInterruptedWhileItsNodeIsSuspended(t *testing.T) {
	c, _, first := suspendedPull(t, nodeOf)
	c.Must(first.Process.Signal(syscall.SIGINT))
	defer time.AfterFunc(time.Minute, func() { _ = first.Process.Kill() }).Stop()
	if err := first.Wait(); first.ProcessState.ExitCode() != 130 {
		t.Errorf("it ended with %v", err)
	}
}

func TestASuspendedPullHoldsUpNoOtherWithoutADaemon(t *testing.T) {
	c, me, first := suspendedPull(t, func(_ *testing.T, pull int) int { return pull })
	me.Run(0, "kettle", "pull", public.Name, "--to", "second", "--timeout", "1m")
	c.Holds(filepath.Join(me.Home, "second"), public.Name)
	c.Must(first.Process.Signal(syscall.SIGCONT))
	c.Must(first.Wait())
	c.Holds(filepath.Join(me.Home, "first"), public.Name)
}

func TestASuspendedJobHoldsUpNoOtherPullWithoutADaemon(t *testing.T) {
	c, me, first := suspendedPull(t, func(t *testing.T, pull int) int {
		if err := syscall.Kill(pull, syscall.SIGSTOP); err != nil {
			t.Fatal(err)
		}
		return nodeOf(t, pull)
	})
	me.Run(0, "kettle", "pull", public.Name, "--to", "second", "--timeout", "1m")
	c.Holds(filepath.Join(me.Home, "second"), public.Name)
	c.Must(first.Process.Signal(syscall.SIGCONT))
	c.Must(first.Wait())
	c.Holds(filepath.Join(me.Home, "first"), public.Name)
}

// This also shows that the node ends with its command, even while it is suspended.
func TestAPullNamesTheSuspendedNodeOfAnotherCommand(t *testing.T) {
	c, me, first := suspendedPull(t, nodeOf)
	node := nodeOf(t, first.Process.Pid)
	finish := startUntilItSays(c, me, fmt.Sprint("process ", node), "pull", public.Name, "--to", "second")
	c.Must(first.Process.Kill())
	finish()
}

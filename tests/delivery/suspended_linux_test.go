package delivery

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// suspendedPull returns a pull that has been suspended with the node inside it.
func suspendedPull(t *testing.T) (c *cluster.Cluster, me cluster.User, first *exec.Cmd) {
	c = cluster.New(t, 0, public)
	me = c.Me()
	me = me.With("KETTLE_DATA="+filepath.Join(me.Home, "data"), "KETTLE_HUB="+c.Hub.URL(cluster.Site))
	lift := c.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	first = me.Command("kettle", "pull", public.Name, "--to", "first")
	c.Must(first.Start())
	c.Await("the first pull runs the node", func() bool { return len(c.Hub.Log().Responses) > 0 })
	c.Must(first.Process.Signal(syscall.SIGSTOP))
	c.Await("it is suspended", func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", first.Process.Pid))
		return strings.Contains(string(status), "stopped")
	})
	lift()
	return c, me, first
}

func TestASuspendedPullHoldsUpNoOtherWithoutADaemon(t *testing.T) {
	c, me, first := suspendedPull(t)
	var bug error
	if r := me.Start("kettle", "pull", public.Name, "--to", "second", "--timeout", "3s")(); r.Code == 5 {
		bug = errors.New(r.Stderr)
	}
	c.Must(first.Process.Kill())
	_ = first.Wait()
	knownissue.Expect(t, bug)
}

func TestAPullNamesTheSuspendedCommandThatHasTheNode(t *testing.T) {
	c, me, first := suspendedPull(t)
	finish := startUntilItSays(c, me, fmt.Sprint("process ", first.Process.Pid), "pull", public.Name, "--to", "second")
	c.Must(first.Process.Kill())
	_ = first.Wait()
	finish()
}

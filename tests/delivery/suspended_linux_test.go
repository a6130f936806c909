package delivery

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAPullNamesTheSuspendedCommandThatHasTheNode(t *testing.T) {
	c := cluster.New(t, 0, public)
	me := c.Me()
	me = me.With("KETTLE_DATA="+filepath.Join(me.Home, "data"), "KETTLE_HUB="+c.Hub.URL(cluster.Site))
	lift := c.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	first := me.Command("kettle", "pull", public.Name, "--to", "first")
	c.Must(first.Start())
	c.Await("the first pull runs the node", func() bool { return len(c.Hub.Log().Responses) > 0 })
	c.Must(first.Process.Signal(syscall.SIGSTOP))
	c.Await("it is suspended", func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", first.Process.Pid))
		return strings.Contains(string(status), "stopped")
	})
	lift()
	finish := startUntilItSays(c, me, fmt.Sprint("process ", first.Process.Pid), "pull", public.Name, "--to", "second")
	c.Must(first.Process.Kill())
	_ = first.Wait()
	finish()
}

package publishing

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// The machine that stops last has a disk which says that all others have left.
func TestAMachineThatIsRestoredFromAColdBackupDeniesNoLaterTag(t *testing.T) {
	f := start(t, 3, 0, "--bootstrap-expect", "2")
	last, others := f.here[0], f.here[1:]
	f.publish(last, "one", "team/policy@v1")
	for _, n := range others {
		n.Stop()
	}
	f.Await("the others have left", func() bool { return len(state.ReadRoster(last.Data, cluster.Site).Listed()) == 1 })
	last.Stop()
	backup := filepath.Join(last.Home, "backup")
	last.Run(0, "cp", "-a", last.Data, backup)

	for _, n := range f.here {
		n.Boot()
	}
	f.Settle()
	f.publish(others[0], "two", "team/policy@v2")
	for _, n := range f.here {
		n.Kill()
	}
	f.Must(os.RemoveAll(last.Data))
	f.Must(os.Rename(backup, last.Data))
	last.Boot()
	f.kettle(unavailable, last, "pull", "team/policy@v2", "--to", f.Me().Home, "--timeout", "8s")

	for _, n := range others {
		n.Boot()
	}
	f.Settle()
	f.expect(last, "team/policy@v2", "two")
}

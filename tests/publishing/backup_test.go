package publishing

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// The third machine is off when the backups are made, and stays on their register.
func TestBackupsOfEveryVoterThatAreWrittenOverTheirFoldersDenyNoLaterTag(t *testing.T) {
	f := start(t, 3, 0, "--bootstrap-expect", "2")
	back, third := f.here[:2], f.here[2]
	f.awaitVoters(f.here)
	third.Stop()
	f.publish(back[0], "one", "team/policy@v1")
	for _, n := range back {
		f.Await("the third has left", func() bool { return len(state.ReadRoster(n.Data, cluster.Site).Listed()) == 2 })
	}
	for _, n := range back {
		n.Stop()
		n.Run(0, "cp", "-a", n.Data, filepath.Join(n.Home, "backup"))
	}

	for _, n := range f.here {
		n.Boot()
	}
	f.Settle()
	f.publish(third, "two", "team/policy@v2")
	for _, n := range f.here {
		n.Kill()
	}
	for _, n := range back {
		n.Run(0, "cp", "-af", filepath.Join(n.Home, "backup")+"/.", n.Data)
		n.Boot()
	}
	f.Await("they say why they wait", func() bool { return strings.Contains(back[0].Status(), "bring back the disks of "+third.Listen) })
	f.kettle(unavailable, back[0], "pull", "team/policy@v3", "--to", f.Me().Home, "--timeout", "8s")

	third.Boot()
	f.Settle()
	f.expect(back[0], "team/policy@v2", "two")
}

func TestGiveUpTakesALostMachineOffTheRegister(t *testing.T) {
	f := start(t, 5, 0, "--bootstrap-expect", "2")
	asker := f.here[4]
	f.awaitVoters(f.here)
	for i, n := range f.here[:2] {
		n.Kill()
		f.awaitVoters(f.here[i+1:])
		if !slices.Contains(f.voters(asker), n) {
			t.Error("a voter was dropped with no successor")
		}
		f.kettle(0, asker, "give-up")
		if slices.Contains(f.voters(asker), n) {
			t.Error("a voter that was given up is still on the register")
		}
	}
	f.publish(asker, "one", "team/policy@v1")
}

func TestASiteThatHasRetiredAMachineMayMoveToNewDisks(t *testing.T) {
	f := start(t, 3, 0, "--bootstrap-expect", "2")
	rest, retired := f.here[:2], f.here[2]
	f.publish(retired, "one", "team/policy@v1")
	f.kettle(0, retired, "drain")
	retired.Stop()
	for _, n := range rest {
		f.Await("it has left", func() bool { return len(state.ReadRoster(n.Data, cluster.Site).Listed()) == 2 })
	}
	for _, n := range rest {
		n.Stop()
		old := filepath.Join(n.Home, "old")
		f.Must(os.Rename(n.Data, old))
		n.Run(0, "cp", "-a", old, n.Data)
	}
	each(rest, (*cluster.Node).Boot)
	f.publish(rest[0], "two", "team/policy@v2")
}

package hold

import (
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
)

// contained returns the hold of a job in a container whose guard has been killed: it has no keyring, and a PID namespace of its own.
func contained(t *testing.T, cgroup string) (d *Draft, file string) {
	d, lock, file := jobsHold(t, t.TempDir())
	notes := &Notes{locks: []*os.File{lock}, note: note{Space: "another", Cgroup: inodeOf(cgroup)}}
	check(t, errors.Join(notes.write(), lock.Close()))
	return d, file
}

func TestAJobWithoutAKeyringThatIsKilledWholeFreesItsRoom(t *testing.T) {
	for _, removed := range []bool{false, true} {
		own, _ := findCgroup(cgroupMount(), ownCgroup())
		group := filepath.Join(own, "kettle-test-"+rand.Text())
		if own == "" || os.Mkdir(group, 0o755) != nil {
			t.Skip("this test needs the right to make a control group of version 2")
		}
		t.Cleanup(func() { _ = os.Remove(group) })
		worker := exec.CommandContext(t.Context(), "sleep", "300")
		check(t, worker.Start())
		t.Cleanup(func() { _ = worker.Wait() })
		check(t, os.WriteFile(filepath.Join(group, "cgroup.procs"), []byte(strconv.Itoa(worker.Process.Pid)), 0))
		d, file := contained(t, group)
		if d.set.List(); !exists(file) {
			t.Fatal("a worker has lost its files")
		}
		_, _ = worker.Process.Kill(), worker.Wait()
		if _, seesAll := findCgroup(cgroupMount(), 0); removed && seesAll {
			check(t, os.Remove(group))
		}
		eventually(t, func() bool { return len(d.set.List()) == 0 && !exists(file) })
	}
}

// pretendCgroups makes a folder stand for the mount. It has one group, which holds this process.
func pretendCgroups(t *testing.T, ofContainer bool) (mount string) {
	before, mount := cgroupMounts, t.TempDir()
	cgroupMounts = []string{mount}
	t.Cleanup(func() { cgroupMounts = before })
	check(t, os.WriteFile(filepath.Join(mount, "cgroup.controllers"), nil, 0o444))
	check(t, os.WriteFile(filepath.Join(mount, "cgroup.procs"), []byte("1\n"+strconv.Itoa(os.Getpid())+"\n"), 0o444))
	if ofContainer {
		check(t, os.WriteFile(filepath.Join(mount, "cgroup.events"), []byte("populated 1\nfrozen 0\n"), 0o444))
	}
	return mount
}

func TestOnlyANodeThatSeesAllControlGroupsTakesAMissingOneToHaveEnded(t *testing.T) {
	for _, inContainer := range []bool{false, true} {
		pretendCgroups(t, inContainer)
		d, file := contained(t, t.TempDir())
		if d.set.List(); exists(file) != inContainer {
			t.Errorf("for a node in a container (%t), the folder stays: %t", inContainer, exists(file))
		}
	}
}

func TestAJobNotesOnlyAControlGroupThatListsIt(t *testing.T) {
	mount := pretendCgroups(t, true)
	if got := ownCgroup(); got != inodeOf(mount) {
		t.Errorf("it notes %d", got)
	}
	check(t, os.Remove(filepath.Join(mount, "cgroup.procs")))
	if got := ownCgroup(); got != 0 {
		t.Errorf("it notes %d, which may be another job's", got)
	}
}

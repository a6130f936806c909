package hold

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/keyrings"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// onOwnThread runs f on a thread that ends with it, and so takes its keyrings along.
func onOwnThread(t *testing.T, f func() error) {
	t.Helper()
	keyrings.Need(t)
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- f()
	}()
	check(t, <-done)
}

// TestMain answers the probe, which would otherwise run all the tests again, and those the probe.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == ProbeCommand {
		_ = CallKeyctl()
		return
	}
	m.Run()
}

// The first thread cannot end, so no other goroutine may have it.
func init() { runtime.LockOSThread() }

// orphaned returns the hold of a job whose guard has been killed, the path of its file, and its one worker, which may have begun a login.
func orphaned(t *testing.T, login bool) (d *Draft, file string, worker *exec.Cmd) {
	d, lock, file := jobsHold(t, t.TempDir())
	worker = exec.CommandContext(t.Context(), "sleep", "300")
	var notes *Notes
	onOwnThread(t, func() (err error) {
		if notes, err = BeginJob([]*os.File{lock}); err == nil && login {
			_, err = unix.KeyctlInt(unix.KEYCTL_JOIN_SESSION_KEYRING, 0, 0, 0, 0)
		}
		return errors.Join(err, worker.Start())
	})
	t.Cleanup(func() { _ = worker.Wait() })
	notes.Saw([]int{worker.Process.Pid})
	check(t, lock.Close())
	eventually(t, func() bool { return !login || keyringState(notes.note.Keyring) == jobEnded })
	d.set.List()
	return d, file, worker
}

func eventually(t *testing.T, so func() bool) {
	t.Helper()
	for began := time.Now(); !so(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("gave up waiting")
		}
	}
}

// afterAnyTime fails unless a hold is kept by something other than its time.
func afterAnyTime(d *Draft, file string) error {
	d.hold.term = term{}
	d.set.List()
	_, err := os.Stat(file)
	return err
}

func TestAWorkerThatOutlivesItsGuardKeepsItsFolder(t *testing.T) {
	d, file, _ := orphaned(t, false)
	check(t, afterAnyTime(d, file))
	check(t, d.set.EndTime(filepath.Base(d.hold.dir)))
	if d.set.List(); exists(file) {
		t.Error("the hold cannot be ended")
	}
}

func TestAJobThatIsKilledWholeFreesItsRoom(t *testing.T) {
	d, file, worker := orphaned(t, false)
	_, _ = worker.Process.Kill(), worker.Wait()
	eventually(t, func() bool { return len(d.set.List()) == 0 && !exists(file) })
}

func TestAWorkerThatHasLeftItsJobsKeyringKeepsItsFiles(t *testing.T) {
	pretendCgroups(t, true)
	d, file, worker := orphaned(t, true)
	check(t, afterAnyTime(d, file))
	_, _ = worker.Process.Kill(), worker.Wait()
	check(t, afterAnyTime(d, file)) // It may have started others.
}

func TestAJobInAnotherPIDNamespaceMayHaveASurvivor(t *testing.T) {
	d, lock, file := jobsHold(t, t.TempDir())
	notes := &Notes{locks: []*os.File{lock}, note: note{Keyring: 1, Space: "another"}}
	check(t, errors.Join(notes.write(), lock.Close(), afterAnyTime(d, file)))
}

func TestAWorkerWithoutAKeyringKeepsItsFolder(t *testing.T) {
	d, lock, file := jobsHold(t, t.TempDir())
	check(t, errors.Join(leaveNote(lock), lock.Close()))
	d.set.List()
	check(t, afterAnyTime(d, file))
}

// Its lock is the same as that of a job whose worker lives on.
func TestAJobThatIsKilledWholeOutOfSightFreesItsRoom(t *testing.T) {
	d, lock, _ := jobsHold(t, t.TempDir())
	check(t, errors.Join(leaveNote(lock), lock.Close()))
	var bug error
	if len(d.set.List()) > 0 {
		bug = errors.New("the hold goes on")
	}
	knownissue.Expect(t, bug)
}

func TestAWorkerWhoseLoginNobodyNotedKeepsItsFiles(t *testing.T) {
	keyrings.Need(t)
	d, lock, file := jobsHold(t, t.TempDir())
	const ended = 1 // No keyring has that number.
	notes := &Notes{locks: []*os.File{lock}, note: note{Keyring: ended, Space: pidSpace()}}
	check(t, errors.Join(notes.write(), lock.Close()))
	knownissue.Expect(t, afterAnyTime(d, file))
}

func TestAJobFindsTheKeysOfItsSession(t *testing.T) {
	onOwnThread(t, func() error {
		if _, err := unix.KeyctlInt(unix.KEYCTL_JOIN_SESSION_KEYRING, 0, 0, 0, 0); err != nil {
			return err
		}
		_, err := unix.AddKey("user", "ticket", []byte("secret"), unix.KEY_SPEC_SESSION_KEYRING)
		_, begun := BeginJob(nil)
		if err = errors.Join(err, begun); err == nil {
			_, err = unix.KeyctlSearch(unix.KEY_SPEC_SESSION_KEYRING, "user", "ticket", 0)
		}
		return err
	})
}

func TestJobsLeaveAUserHalfOfTheQuotaOfKeys(t *testing.T) {
	const usage = "    0:    10 9/9 4/1000000 44/25000000\n 1000:   100 100/100 100/200 900/20000\n"
	if isShortOfKeys(usage, 0) || !isShortOfKeys(usage, 1000) || isShortOfKeys(usage, 1001) {
		t.Error("the wrong users are short of keys")
	}
}

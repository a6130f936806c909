package hold

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// jobsHold makes a hold for a job, and returns its lock and the path of its file.
func jobsHold(t *testing.T, data string) (d *Draft, lock *os.File, file string) {
	d, _, put := begin(t, data, Terms{Job: true})
	check(t, put())
	folder, lock, err := d.Keep(t.Context())
	check(t, err)
	d.Close()
	return d, lock, filepath.Join(data, folder, entry.Path)
}

// onOwnThread runs f on a thread that ends with it, and so takes its keyrings along.
func onOwnThread(t *testing.T, f func() error) {
	t.Helper()
	if _, err := unix.KeyctlGetKeyringID(unix.KEY_SPEC_SESSION_KEYRING, false); err != nil {
		t.Skip("this test needs the kernel's keyrings:", err)
	}
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- f()
	}()
	check(t, <-done)
}

// The first thread cannot end, so no other goroutine may have it.
func init() { runtime.LockOSThread() }

func TestAJobWhoseFateIsUnknownLeavesAHoldThatItsUserCanEnd(t *testing.T) {
	data := t.TempDir()
	d, lock, file := jobsHold(t, data)
	check(t, errors.Join(lock.Truncate(1), lock.Close()))
	d.set.List()
	s := open(data, slog.DiscardHandler)
	if holds := s.List(); len(holds) != 1 || time.Until(holds[0].Until) < doubtLife-time.Hour {
		t.Fatalf("the holds are %+v", holds)
	}
	check(t, s.EndTime(filepath.Base(d.hold.dir)))
	if s.List(); exists(file) {
		t.Error("the hold cannot be ended")
	}
}

func TestNoJobOutlivesARestartOfItsMachine(t *testing.T) {
	data := t.TempDir()
	d, lock, file := jobsHold(t, data)
	check(t, errors.Join(lock.Truncate(1), lock.Close()))
	earlier := strings.Replace(lock.Name(), thisBoot(), "earlier", 1)
	d.hold.Jobs = []string{filepath.Base(earlier), lockPrefix + "_LOST_earlier"}
	check(t, errors.Join(os.Rename(lock.Name(), earlier), d.hold.save(d.hold.record)))
	if open(data, slog.DiscardHandler).List(); exists(file) {
		t.Error("the hold goes on")
	}
}

func TestAJobOfAnEarlierBuildKeepsItsHold(t *testing.T) {
	data := t.TempDir()
	d, _, file := kept(t, data, Terms{})
	lock, err := d.hold.lock(lockPrefix, os.O_RDONLY|os.O_CREATE, unix.LOCK_SH)
	check(t, err)
	defer lock.Close()
	if open(data, slog.DiscardHandler).List(); !exists(file) {
		t.Error("the folder has been removed")
	}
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

func TestAWorkerWithALoginOfItsOwnKeepsItsFilesThoughTheRestOfItsJobIsKilled(t *testing.T) {
	data := t.TempDir()
	_, lock, file := jobsHold(t, data)
	worker := exec.Command("sleep", "300")
	onOwnThread(t, func() error {
		_, err := BeginJob([]*os.File{lock})
		_, login := unix.KeyctlInt(unix.KEYCTL_JOIN_SESSION_KEYRING, 0, 0, 0, 0)
		return errors.Join(err, login, worker.Start(), lock.Close())
	})
	defer func() { _, _ = worker.Process.Kill(), worker.Wait() }()
	for end := time.Now().Add(time.Minute); exists(file) && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		open(data, slog.DiscardHandler).List()
	}
	var bug error
	if !exists(file) {
		bug = errors.New("a worker runs on, and its folder is gone")
	}
	knownissue.Expect(t, bug)
}

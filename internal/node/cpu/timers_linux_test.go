package cpu

import (
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestEveryThreadGetsLooseTimers(t *testing.T) {
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_GETPID, 0, 0, 0); errno == syscall.ENOTSUP {
		t.Skip("this test needs a build without cgo, which .ci/run also makes")
	}
	loosenTimers()
	const threads = 64 // both old ones and new ones
	var locked, done sync.WaitGroup
	locked.Add(threads)
	for range threads {
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			slack, _, _ := syscall.Syscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0)
			if time.Duration(slack) != timerSlack {
				t.Errorf("a thread has a slack of %v", time.Duration(slack))
			}
			locked.Done()
			locked.Wait()
		})
	}
	done.Wait()
}

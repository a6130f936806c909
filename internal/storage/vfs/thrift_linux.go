package vfs

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// runSaving is the CPU time that a run of huge pages saves. It usually costs a sixth of that.
	runSaving = 6 * time.Millisecond
	// maxBalance bounds how long the past counts, either way.
	maxBalance = 8 * runSaving
	// forgiven is taken off a debt for each run that is left out, so that the cost is measured again.
	forgiven = runSaving / 16
)

// thrift stops the making of huge pages while they cost more than they save. They do where the kernel must first compact its
// memory, and on a virtual machine that gives free huge pages back to its host. It is safe for concurrent use.
type thrift struct {
	mu      sync.Mutex
	balance time.Duration
}

// allows reports whether to make the next run.
func (t *thrift) allows() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.balance < 0 {
		t.balance += forgiven
		return false
	}
	return true
}

// paid takes the CPU time that a run has cost.
func (t *thrift) paid(cost time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.balance = min(max(t.balance+runSaving-cost, -maxBalance), maxBalance)
}

// cpuTime returns the CPU time of a call.
func cpuTime(call func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // Every kernel that Go runs on has it.
	call()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}

// Package process runs the lab's child processes and measures them from
// outside. A child never outlives the lab, however the lab ends.
package process

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Process is a child that is running or has ended.
type Process struct {
	cmd  *exec.Cmd
	done chan struct{}
	// ended is set before done is closed.
	ended time.Time
}

// Start starts cmd, in a process group of its own so that Ctrl-C reaches only
// the lab, which then ends its children in order.
func Start(cmd *exec.Cmd) (*Process, error) {
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, &syscall.SysProcAttr{})
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	cmd.SysProcAttr.Setpgid = true
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{cmd: cmd, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		awaitExit(cmd.Process.Pid)
		_ = cmd.Wait() // ExitCode tells the outcome
		p.ended = time.Now()
	}()
	return p, nil
}

// awaitExit parks in the runtime's poller until a child exits. Wait alone would
// block one thread for each of thousands of children, and is the fallback.
func awaitExit(pid int) {
	fd, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return
	}
	file := os.NewFile(uintptr(fd), "pidfd")
	defer file.Close()
	if conn, err := file.SyscallConn(); err == nil {
		_ = conn.Read(func(fd uintptr) bool {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			return ready != 0
		})
	}
}

// Done is closed when the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Running reports whether the process has yet to end. A nil process has ended.
func (p *Process) Running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Wait returns the exit code, which is -1 after a signal, and the time of the exit.
func (p *Process) Wait() (code int, ended time.Time) {
	<-p.done
	return p.cmd.ProcessState.ExitCode(), p.ended
}

// Signal sends a signal to the process, if it is running. See [Send].
func (p *Process) Signal(signal syscall.Signal) {
	if p.Running() {
		_ = Send(p.cmd.Process, signal) // it fails only if the process has just ended
	}
}

// Send sends a signal to a child. After SIGSTOP it waits until the child has stopped or ended. The kernel gives that
// signal to one thread, and the others go on running until that thread has had its turn on a CPU and left any system
// call that cannot be interrupted.
func Send(child *os.Process, signal syscall.Signal) error {
	if err := child.Signal(signal); err != nil || signal != syscall.SIGSTOP {
		return err
	}
	for {
		// A stop is reported once every thread has stopped. WNOWAIT leaves an exit for Wait to collect.
		err := unix.Waitid(unix.P_PID, child.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// Kill ends the process, if it is running, and waits for that.
func (p *Process) Kill() {
	if p.Running() {
		p.Signal(syscall.SIGKILL)
		<-p.done
	}
}

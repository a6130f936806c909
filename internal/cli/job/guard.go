package job

import (
	"encoding/json"
	"errors"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/storage/hold"
)

// Invariant: while `kettle run` or its guard lives, no process of the job outlives its holds.
//
// The guard is a small process between `kettle run` and the command. It has the locks, adopts the command's orphans, and
// ends only after the last of them. If either it or `kettle run` is killed, the other kills the job, and waits for
// whatever it may not kill. The command inherits the locks too, but that alone would not do: Python and sudo close the
// descriptors that they do not know. So if both are killed, the node goes by the guard's [hold.Notes].

// GuardCommand is the first argument with which Run starts the program again, to have it call [Guard].
const GuardCommand = "guard-job"

// ignoreInterruptsArgument may follow [GuardCommand]. The command then starts with SIGINT ignored.
const ignoreInterruptsArgument = "ignore-interrupts"

// outcome is the guard's one message. The messages to it are signals' numbers, a byte each.
type outcome struct {
	Status     int
	NotStarted syscall.Errno
}

// Guard is the body of the guard. Its arguments are its descriptors, the command's path, and the command. The descriptors are
// its line to Run and then the locks, with commas between them.
func Guard(args []string) error {
	if len(args) == 1 && args[0] == witnessArgument {
		bearWitness(os.Stdin)
		return nil
	}
	if len(args) > 0 && args[0] == ignoreInterruptsArgument {
		signal.Ignore(syscall.SIGINT)
		args = args[1:]
	}
	if len(args) < 3 {
		return errors.New("this is started by `kettle run`")
	}
	var files []*os.File
	for number := range strings.SplitSeq(args[0], ",") {
		fd, err := strconv.Atoi(number)
		if err != nil {
			return err
		}
		files = append(files, os.NewFile(uintptr(fd), number))
	}
	defer removeNames(os.Environ())
	_ = os.Unsetenv(ownNamesVariable)
	line, locks := files[0], files[1:]
	unix.CloseOnExec(int(line.Fd()))
	report := func(o outcome) { _ = json.NewEncoder(line).Encode(o) } // Run may have been killed.
	catchRelayed()                                                    // Whoever signals every process reaches the command anyway.
	ended := make(chan os.Signal, 1)
	signal.Notify(ended, syscall.SIGCHLD)
	adoptOrphans()
	runtime.LockOSThread() // The kernel kills the command when the thread that started it ends.
	var pid int
	notes, err := hold.BeginJob(locks)
	if err == nil {
		pid, err = syscall.ForkExec(args[1], args[2:], &syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}, Sys: dieWithParent()})
	}
	if err != nil {
		hold.EndJob(locks)
		errno, _ := errors.AsType[syscall.Errno](err)
		report(outcome{NotStarted: max(errno, syscall.EPERM)})
		return nil
	}
	// The command stays with the terminal. The guard must survive a kill of that group, and keep none of its pipes open.
	_, _ = unix.Setsid()
	_, _, _ = os.Stdin.Close(), os.Stdout.Close(), os.Stderr.Close()
	stopNoting := keepNoting(notes)
	if status, ok := supervise(pid, ended, signalsFrom(line)); ok {
		report(outcome{Status: status})
		for anyChildEnds() {
		}
	} else {
		_ = syscall.Kill(pid, syscall.SIGKILL) // Finding the others takes longer.
		killDescendants()
	}
	stopNoting()
	hold.EndJob(locks)
	return nil
}

func children() []int {
	return slices.DeleteFunc(processes(), func(pid int) bool {
		parent, _ := parentOf(pid)
		return parent != os.Getpid()
	})
}

func signalsFrom(line *os.File) <-chan syscall.Signal {
	signals := make(chan syscall.Signal)
	go func() {
		defer close(signals)
		for number := make([]byte, 1); ; signals <- syscall.Signal(number[0]) {
			if _, err := line.Read(number); err != nil {
				return
			}
		}
	}()
	return signals
}

// supervise passes signals on to the command until it ends. It reports false if Run ends first.
func supervise(command int, ended <-chan os.Signal, signals <-chan syscall.Signal) (status int, ok bool) {
	for {
		var state syscall.WaitStatus
		if pid, _ := syscall.Wait4(-1, &state, syscall.WNOHANG, nil); pid == command {
			return shellStatus(state), true
		} else if pid > 0 {
			continue
		}
		select {
		case <-ended:
		case s, open := <-signals:
			if !open {
				return 0, false
			}
			_ = syscall.Kill(command, s) // It may have changed its user.
		}
	}
}

// killDescendants returns once this process has none. Each child that is killed leaves its own children to this process.
// Nothing else may wait for children meanwhile, so that their IDs are not given to others.
func killDescendants() {
	for more := true; more; more = anyChildEnds() {
		for _, pid := range children() {
			_ = syscall.Kill(pid, syscall.SIGKILL) // It may have changed its user.
		}
	}
}

// anyChildEnds waits for a child, and reports false if there is none.
func anyChildEnds() bool {
	_, err := syscall.Wait4(-1, nil, 0, nil)
	return err == nil || errors.Is(err, syscall.EINTR)
}

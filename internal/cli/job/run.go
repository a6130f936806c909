package job

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/storage/hold"
)

// stragglerPatience is how long Run waits for what a command has left running, so that the holds have usually ended when it
// returns.
const stragglerPatience = time.Second

// Run runs a command under a guard that keeps the locks, passes signals on to it, and returns its status as a shell would.
// It fails only if the command was not started, as it is not once ctx has ended.
func Run(ctx context.Context, command *exec.Cmd, locks []*os.File) (status int, err error) {
	variables := command.Env
	defer func() { removeNames(variables) }()
	signals := catchRelayed()
	defer signal.Stop(signals)
	if err := errors.Join(ctx.Err(), command.Err); err != nil {
		return 0, err
	}
	adoptOrphans()
	witness := startWitness()
	defer func() { _ = witness.line.Close() }()
	path := command.Path
	line, err := startGuard(command, locks)
	if err != nil {
		return 0, err
	}
	defer func() { _ = line.Close() }()
	var result outcome
	reported, gone := make(chan error, 1), make(chan struct{})
	go func() {
		defer close(gone)
		reported <- json.NewDecoder(line).Decode(&result)
		_ = command.Wait() // The process's state says it all.
	}()
	for {
		select {
		case s := <-signals:
			if !witness.fromTerminal(s) {
				_, _ = line.Write([]byte{byte(s.(syscall.Signal))}) // The guard may have just ended.
			}
		case err := <-reported:
			if err != nil { // The guard was killed, and the job is now this process's.
				<-gone
				killDescendants()
				hold.EndJob(locks)
				return shellStatus(command.ProcessState.Sys().(syscall.WaitStatus)), nil
			}
			select {
			case <-gone:
			case <-time.After(stragglerPatience):
				variables = nil // The job goes on.
			}
			if result.NotStarted != 0 {
				return 0, &fs.PathError{Op: "run", Path: path, Err: result.NotStarted}
			}
			return result.Status, nil
		}
	}
}

// startGuard turns a command into its guard, starts that, and returns a line to it. The guard inherits its descriptors
// under the numbers that they have here, since 3 and up may be the user's own, and meant for the command.
func startGuard(command *exec.Cmd, locks []*os.File) (line *os.File, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(ends[1]) }()
	unix.CloseOnExec(ends[0])
	line = os.NewFile(uintptr(ends[0]), "guard")
	inherited := []string{strconv.Itoa(ends[1])}
	for _, lock := range locks {
		inherited = append(inherited, strconv.Itoa(int(lock.Fd())))
		_, inherit := unix.FcntlInt(lock.Fd(), unix.F_SETFD, 0)
		err = errors.Join(err, inherit)
	}
	guard := []string{os.Args[0], GuardCommand}
	if interruptsWereIgnored {
		guard = append(guard, ignoreInterruptsArgument)
	}
	command.Args = slices.Concat(guard, []string{strings.Join(inherited, ","), command.Path}, command.Args)
	if err == nil {
		command.Path, err = ownProgram()
	}
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		_ = line.Close()
		return nil, err
	}
	return line, nil
}

// Companion returns a command that runs this program again, out of the reach of the terminal's signals. On Linux it is killed
// when the thread that starts it ends.
func Companion(args ...string) *exec.Cmd {
	path, err := ownProgram()
	attributes := cmp.Or(dieWithParent(), new(syscall.SysProcAttr))
	attributes.Setsid = true
	return &exec.Cmd{Path: path, Args: append([]string{os.Args[0]}, args...), SysProcAttr: attributes, Err: err}
}

// interruptsWereIgnored is set if this program's caller ignores SIGINT, as a script does for what it starts with &. It must be
// read before the program catches that. Of the other signals, Go's runtime leaves only SIGHUP as it finds it.
var interruptsWereIgnored = signal.Ignored(syscall.SIGINT)

func catchRelayed() chan os.Signal {
	signals := make(chan os.Signal, len(relayed))
	for _, s := range relayed {
		if !signal.Ignored(s) { // Under nohup, the command must inherit that.
			signal.Notify(signals, s)
		}
	}
	return signals
}

// relayed are the signals by which people and schedulers warn or stop a job.
var relayed = append([]os.Signal{
	syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGABRT, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM,
	syscall.SIGTERM, syscall.SIGXCPU, syscall.SIGVTALRM, syscall.SIGWINCH, syscall.SIGIO,
}, systemSignals()...)

func shellStatus(state syscall.WaitStatus) int {
	if state.Signaled() {
		return 128 + int(state.Signal())
	}
	return state.ExitStatus()
}

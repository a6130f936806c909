package job

import (
	"context"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// relayed are the signals by which people and schedulers warn or stop a job.
var relayed = []os.Signal{
	syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2,
}

// Run runs a command, passes signals on to it, and returns its status as a shell would. It fails only if the command
// was not started, as it is not once ctx has ended.
func Run(ctx context.Context, command *exec.Cmd) (status int, err error) {
	signals := make(chan os.Signal, len(relayed))
	for _, s := range relayed {
		if !signal.Ignored(s) { // Under nohup, the command must inherit that.
			signal.Notify(signals, s)
		}
	}
	defer signal.Stop(signals)
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	// The kernel kills the command when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command.SysProcAttr = dieWithParent()
	if err := command.Start(); err != nil {
		return 0, err
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = command.Wait() // The process's state says it all.
	}()
	for {
		select {
		case s := <-signals:
			if !fromKeyboard(s) {
				_ = command.Process.Signal(s) // It may have just ended.
			}
		case <-ended:
			if state := command.ProcessState.Sys().(syscall.WaitStatus); state.Signaled() {
				return 128 + int(state.Signal()), nil
			}
			return command.ProcessState.ExitCode(), nil
		}
	}
}

// fromKeyboard reports whether a signal is one that the terminal has sent to the command too. Many programs take
// a second Ctrl-C as an order to stop without saving.
func fromKeyboard(s os.Signal) bool {
	if s != syscall.SIGINT && s != syscall.SIGQUIT {
		return false
	}
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer func() { _ = terminal.Close() }()
	foreground, err := unix.IoctlGetInt(int(terminal.Fd()), unix.TIOCGPGRP)
	return err == nil && foreground == syscall.Getpgrp()
}

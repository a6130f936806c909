package job

import (
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A terminal sends its signals to a whole process group, so the command has had those already. Many programs take a second
// Ctrl-C as an order to stop without saving. But Go does not say who has sent a signal. So on a terminal, Run keeps a witness
// in its group, and asks whether that has had the signal too.

// witnessArgument follows [GuardCommand] to start a witness in place of a guard.
const witnessArgument = "witness"

const (
	// sameMoment is how far apart two processes may notice one signal, once both are running.
	sameMoment = 200 * time.Millisecond
	// witnessPatience is how long a witness has to answer.
	witnessPatience = 5 * time.Second
)

// witness is the line to one. It is nil without a terminal, and closed once the witness has failed.
type witness struct{ line *os.File }

// startWitness must be called while the locks are not yet inherited. The witness ends when its line is closed.
func startWitness() witness {
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		return witness{}
	}
	_ = terminal.Close()
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return witness{}
	}
	unix.CloseOnExec(ends[0])
	unix.CloseOnExec(ends[1])
	_ = unix.SetNonblock(ends[0], true) // for its deadlines
	w, theirs := witness{os.NewFile(uintptr(ends[0]), "witness")}, os.NewFile(uintptr(ends[1]), "run")
	path, _ := ownProgram()
	// If it does not start, it does not answer.
	_ = (&exec.Cmd{Path: path, Args: []string{os.Args[0], GuardCommand, witnessArgument}, Stdin: theirs}).Start()
	_ = theirs.Close()
	w.saw(0) // It is listening once it has answered.
	return w
}

// saw reports whether the witness has just had a signal. If it does not answer, it is taken to have.
func (w witness) saw(s syscall.Signal) bool {
	message := []byte{byte(s)}
	_ = w.line.SetDeadline(time.Now().Add(witnessPatience))
	_, err := w.line.Write(message)
	if err == nil {
		_, err = w.line.Read(message)
	}
	if err != nil {
		_ = w.line.Close() // A late answer would pass for the next.
	}
	return err != nil || message[0] != 0
}

// fromTerminal reports whether a signal is one that the terminal has sent to the command too.
func (w witness) fromTerminal(s os.Signal) bool {
	if s != syscall.SIGINT && s != syscall.SIGQUIT && s != syscall.SIGWINCH {
		return false
	}
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer func() { _ = terminal.Close() }()
	foreground, err := unix.IoctlGetInt(int(terminal.Fd()), unix.TIOCGPGRP)
	return w.saw(s.(syscall.Signal)) && err == nil && foreground == syscall.Getpgrp()
}

// bearWitness is the body of a witness. It answers each signal's number with whether it has had that since it was last asked.
func bearWitness(line *os.File) {
	signals, questions := catchRelayed(), signalsFrom(line)
	had := map[os.Signal]bool{}
	for {
		select {
		case s := <-signals:
			had[s] = true
		case asked, open := <-questions:
			if !open {
				return
			}
			for timeout := time.After(sameMoment); asked != 0 && !had[asked] && timeout != nil; {
				select {
				case s := <-signals:
					had[s] = true
				case <-timeout:
					timeout = nil
				}
			}
			_, _ = line.Write([]byte{map[bool]byte{true: 1}[had[asked]]}) // Run may have ended.
			delete(had, asked)
		}
	}
}

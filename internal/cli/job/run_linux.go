package job

import (
	"bytes"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// dieWithParent ends the command if both its guard and `kettle run` are killed.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// adoptOrphans makes this process the parent of each descendant whose own parent ends.
func adoptOrphans() { _ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) } // Linux has had it since 3.4.

// ownProgram names this program, also if an upgrade has replaced its file during the downloads.
func ownProgram() (string, error) { return "/proc/self/exe", nil }

func children() (pids []int) {
	self := strconv.Itoa(os.Getpid())
	processes, _ := os.ReadDir("/proc") // What is not found is not killed, and so keeps its files.
	for _, p := range processes {
		pid, err := strconv.Atoi(p.Name())
		if err != nil {
			continue
		}
		stat, _ := os.ReadFile("/proc/" + p.Name() + "/stat") // "PID (NAME) STATE PARENT ..."
		if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > 1 && string(fields[1]) == self {
			pids = append(pids, pid)
		}
	}
	return pids
}

// systemSignals are SIGPWR and the real-time signals that the C libraries leave to programs.
func systemSignals() []os.Signal {
	signals := []os.Signal{syscall.SIGPWR}
	for s := syscall.Signal(35); s <= 64; s++ {
		signals = append(signals, s)
	}
	return signals
}

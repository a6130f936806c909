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

func processes() (pids []int) {
	entries, _ := os.ReadDir("/proc") // What is not found is not killed, and so keeps its files.
	for _, e := range entries {
		if pid, err := strconv.Atoi(e.Name()); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

// newestProcess returns the ID that was last given to a process or a thread, or 0.
func newestProcess() int {
	load, _ := os.ReadFile("/proc/loadavg") // It ends with that.
	pid, _ := strconv.Atoi(string(bytes.TrimSpace(load[bytes.LastIndexByte(load, ' ')+1:])))
	return pid
}

func parentOf(pid int) (parent int, ok bool) {
	stat, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat") // "PID (NAME) STATE PARENT ..."
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) < 2 {
		return 0, false
	}
	parent, err := strconv.Atoi(string(fields[1]))
	return parent, err == nil
}

// systemSignals are SIGPWR and the real-time signals that the C libraries leave to programs.
func systemSignals() []os.Signal {
	signals := []os.Signal{syscall.SIGPWR}
	for s := syscall.Signal(35); s <= 64; s++ {
		signals = append(signals, s)
	}
	return signals
}

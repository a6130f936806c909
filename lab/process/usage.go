package process

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// CPU returns the processor time that the process has used so far.
func (p *Process) CPU() time.Duration {
	if p == nil {
		return 0
	}
	// This is the clock that clock_getcpuclockid(3) names.
	clock := int32(^p.cmd.Process.Pid<<3 | 2)
	var now unix.Timespec
	if p.Running() && unix.ClockGettime(clock, &now) == nil {
		return time.Duration(now.Nano())
	}
	<-p.done
	return p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
}

// Memory returns the bytes resident now and at the peak, or zeros once the
// process has ended. The peak in a child's exit status is of no use: it starts
// from the size of the parent.
func (p *Process) Memory() (resident, peak int64) {
	if !p.Running() {
		return 0, 0
	}
	status, _ := os.ReadFile(p.proc("status"))
	return kibField(string(status), "VmRSS:"), kibField(string(status), "VmHWM:")
}

// Descriptors returns what the process has open: a path for each file, and "socket:[N]" for each socket.
func (p *Process) Descriptors() (targets []string) {
	if !p.Running() {
		return nil
	}
	fds, _ := os.ReadDir(p.proc("fd"))
	for _, fd := range fds {
		if target, err := os.Readlink(p.proc("fd/" + fd.Name())); err == nil {
			targets = append(targets, target)
		}
	}
	return targets
}

// Sockets counts the process's open sockets, listeners included.
func (p *Process) Sockets() (sockets int) {
	for _, target := range p.Descriptors() {
		if strings.HasPrefix(target, "socket:") {
			sockets++
		}
	}
	return sockets
}

func (p *Process) proc(name string) string {
	return fmt.Sprintf("/proc/%d/%s", p.cmd.Process.Pid, name)
}

// Room is what the machine has left for new processes.
type Room struct {
	Memory  int64
	Threads int
}

// MachineRoom measures the room on this machine now.
func MachineRoom() (Room, error) {
	texts := map[string]string{"meminfo": "", "loadavg": "", "sys/kernel/pid_max": ""}
	for name := range texts {
		text, err := os.ReadFile("/proc/" + name)
		if err != nil {
			return Room{}, err
		}
		texts[name] = string(text)
	}
	var limit, threads int
	_, existing, _ := strings.Cut(texts["loadavg"], "/")
	if _, err := fmt.Sscan(texts["sys/kernel/pid_max"]+existing, &limit, &threads); err != nil {
		return Room{}, fmt.Errorf("count the machine's threads: %w", err)
	}
	return Room{Memory: kibField(texts["meminfo"], "MemAvailable:"), Threads: limit - threads}, nil
}

// kibField returns, in bytes, a field of a /proc file that counts in KiB.
func kibField(text, name string) int64 {
	_, rest, _ := strings.Cut(text, name)
	number, _, _ := strings.Cut(rest, "kB")
	kib, _ := strconv.ParseInt(strings.TrimSpace(number), 10, 64)
	return kib << 10
}

package hold

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A session keyring is inherited through fork, exec, setsid and a change of user, and the kernel destroys it with the last
// process that has it. Its number is the same in every namespace, and anybody can learn whether it exists.

// isFiltered reports whether seccomp may kill this process for a system call.
func isFiltered() bool {
	status, _ := os.ReadFile("/proc/thread-self/status")
	return !strings.Contains(string(status), "\nSeccomp:\t0\n")
}

// CallKeyctl makes a harmless call.
func CallKeyctl() error {
	_, err := unix.KeyctlInt(unix.KEYCTL_DESCRIBE, unix.KEY_SPEC_SESSION_KEYRING, 0, 0, 0)
	return err
}

// survivesKeyctl lets a child try first under a filter, which a daemon usually has.
var survivesKeyctl = sync.OnceValue(func() bool {
	return !isFiltered() || (&exec.Cmd{Path: "/proc/self/exe", Args: []string{os.Args[0], ProbeCommand}}).Run() == nil
})

// joinNewKeyring gives this thread a session keyring of its own, through which it still finds the keys that it had.
// It returns 0 if that is refused, as in most containers.
func joinNewKeyring() int {
	if isFiltered() || CallKeyctl() != nil {
		return 0
	}
	if usage, _ := os.ReadFile("/proc/key-users"); isShortOfKeys(string(usage), os.Geteuid()) {
		return 0
	}
	old, err := unix.KeyctlGetKeyringID(unix.KEY_SPEC_SESSION_KEYRING, false)
	if err == nil { // This keeps the right to link the old one. No child inherits a thread's keyring.
		_, err = unix.KeyctlInt(unix.KEYCTL_LINK, old, unix.KEY_SPEC_THREAD_KEYRING, 0, 0)
	}
	if err != nil {
		return 0
	}
	// Outside any session, a process that gives up root leaves root's keys behind. A link would pass them on.
	fallback, _ := unix.KeyctlGetKeyringID(unix.KEY_SPEC_USER_SESSION_KEYRING, false)
	id, err := unix.KeyctlInt(unix.KEYCTL_JOIN_SESSION_KEYRING, 0, 0, 0, 0)
	if err != nil {
		return 0
	}
	if old != fallback || os.Geteuid() != 0 {
		_, _ = unix.KeyctlInt(unix.KEYCTL_LINK, old, id, 0, 0) // The same link has just been made once.
	}
	return id
}

// isShortOfKeys reports whether a user has used half of their quota of keys. The rest is left to their other programs.
func isShortOfKeys(usage string, uid int) bool {
	for line := range strings.Lines(usage) {
		var user, skip, used, quota int
		if _, err := fmt.Sscanf(line, "%d: %d %d/%d %d/%d", &user, &skip, &skip, &skip, &used, &quota); err == nil && user == uid {
			return 2*used >= quota
		}
	}
	return false
}

func keyringState(id int) jobState {
	if !survivesKeyctl() {
		return jobUnknown
	}
	switch _, err := unix.KeyctlInt(unix.KEYCTL_DESCRIBE, id, 0, 0, 0); {
	case errors.Is(err, unix.ENOKEY):
		return jobEnded
	case err == nil, errors.Is(err, unix.EACCES):
		return jobRuns
	default: // It was revoked, or the node may not ask.
		return jobUnknown
	}
}

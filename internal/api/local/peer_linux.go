package local

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

func peerUser(fd int) (int, error) {
	peer, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, err
	}
	return int(peer.Uid), nil
}

// suspendedPeer returns the ID of the process at the other end of a socket, if that has been suspended, or else zero.
func suspendedPeer(fd int) int {
	peer, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0
	}
	process := fmt.Sprint("/proc/", peer.Pid)
	if status, _ := os.ReadFile(process + "/status"); !bytes.Contains(status, []byte("\nState:\tT")) && !isFrozen(process, "/sys/fs/cgroup") {
		return 0
	}
	return int(peer.Pid)
}

// isFrozen reports whether a process is in a frozen cgroup of version 2, given its folder in /proc. It can still be killed.
func isFrozen(process, hierarchy string) bool {
	groups, _ := os.ReadFile(process + "/cgroup") // It may have ended.
	for line := range strings.Lines(string(groups)) {
		if group, ok := strings.CutPrefix(strings.TrimSuffix(line, "\n"), "0::/"); ok && filepath.IsLocal(group) {
			events, _ := os.ReadFile(filepath.Join(hierarchy, group, "cgroup.events"))
			return bytes.Contains(events, []byte("frozen 1"))
		}
	}
	return false
}

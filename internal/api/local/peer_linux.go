package local

import (
	"bytes"
	"fmt"
	"os"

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
	if status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", peer.Pid)); !bytes.Contains(status, []byte("\nState:\tT")) {
		return 0
	}
	return int(peer.Pid)
}

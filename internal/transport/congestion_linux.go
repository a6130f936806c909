package transport

import "golang.org/x/sys/unix"

// Congestion names the congestion control that this process gets for its links between sites. It is empty if unknown.
func Congestion() string {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer func() { _ = unix.Close(fd) }()
	return preferBBR(fd)
}

// preferBBR tries to replace a congestion control that slows on loss, and names the one that the socket then has.
func preferBBR(fd int) string {
	name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if SlowsOnLoss(name) && unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") == nil {
		return "bbr"
	}
	return name
}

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

// avoidBBR replaces BBR with CUBIC, or else with Reno, which every user may select. BBR suits the links between sites,
// and tolerateLoss gives it back to those. But inside a swarm every link is full both ways, and there it leaves a
// quarter of each idle. It must be replaced before the socket connects, or the kernel goes on pacing the connection for
// it.
func avoidBBR(fd int) {
	name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if name == "bbr" && unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
}

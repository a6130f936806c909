package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// deferPortChoice makes the kernel choose the source port at connect instead of at bind. A port that is chosen at bind
// cannot be reused for other destinations.
func deferPortChoice(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}

// limitUnsent keeps unsent data in the link's queue instead of the kernel's. In the kernel's, a message could not
// overtake piece data, and a cancelled piece could not be dropped.
func limitUnsent(conn net.Conn) {
	control(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*wire.MaxData) })
}

// tolerateLoss switches a connection to BBR, if it has a congestion control that takes every lost packet for
// congestion. At 120 ms and one loss in a thousand, that would hold it to half a megabyte a second. The kernel refuses
// where BBR is missing, is not allowed for this user, or the route has a locked choice. The connection then stays
// as it is.
func tolerateLoss(conn net.Conn) { control(conn, func(fd int) { preferBBR(fd) }) }

// control runs a function on a TCP connection's descriptor. It does nothing for other connections.
func control(conn net.Conn, use func(fd int)) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}

// measurePath returns the shortest round trip that a connection has seen, and the size of its segments.
func measurePath(conn net.Conn) (roundTrip time.Duration, segment int64) {
	control(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
			segment = int64(info.Advmss)
		}
	})
	return roundTrip, segment
}

// countDelivered returns how many bytes have been written to a connection, and how many the peer has acknowledged.
func countDelivered(conn net.Conn) (sent, acknowledged int64) {
	control(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Bytes_acked == 0 {
			return
		}
		if waiting, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ); err == nil {
			acknowledged = int64(info.Bytes_acked)
			sent = acknowledged + int64(waiting)
		}
	})
	return sent, acknowledged
}

// limitSendBuffer bounds what a connection holds, sent or not, until the peer has acknowledged it.
// It reports whether the bound is in force. If the system does not allow so large a buffer,
// the kernel is left to size it. Kernels before 5.14 could not take that task back, so
// there nothing is changed.
func limitSendBuffer(conn net.Conn, bytes int64) (limited bool) {
	control(conn, func(fd int) {
		if _, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK); err != nil {
			return
		}
		// The kernel doubles what it is given.
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, int(bytes/2))
		got, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
		if limited = int64(got) >= bytes-1 && bytes < maxWindow; !limited {
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)
		}
	})
	return limited
}

// awaitWritable returns once a connection's send buffer has room, or the connection has failed.
// A write would not wait so early: the kernel adds up to 64 KiB to a full buffer.
func awaitWritable(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Write(func(fd uintptr) bool {
				ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
				return ready > 0 || err != nil
			})
		}
	}
}

package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// prepareToDial makes the kernel choose the source port at connect instead of at bind, since a port that is chosen at
// bind cannot be reused for other destinations. It also sets the congestion control.
func prepareToDial(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		avoidBBR(int(fd))
	})
}

// prepareToListen sets the congestion control of the connections that a socket will accept.
func prepareToListen(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { avoidBBR(int(fd)) })
}

// limitUnsent bounds the data that waits in the kernel for its turn on a connection.
func limitUnsent(conn net.Conn, bytes int64) {
	control(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, int(bytes)) })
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

// inspect returns what the kernel knows of a connection.
func inspect(conn net.Conn) (d wire.Delivery) {
	control(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Bytes_acked == 0 {
			return
		}
		waiting, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		if err != nil {
			return
		}
		d.Acknowledged = int64(info.Bytes_acked)
		d.Sent = d.Acknowledged + int64(waiting)
		d.RoundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		// A peer that reads too slowly closes its window. Kernels before 5.4 give that as zero, even with data in
		// flight.
		inFlight := int64(waiting) - int64(info.Notsent_bytes)
		peerHasRoom := int64(info.Snd_wnd) >= inFlight+int64(info.Snd_mss) || (info.Snd_wnd == 0 && inFlight > 0)
		const overdue = 100 // milliseconds since data was last sent
		d.Backlogged = peerHasRoom && (info.Notsent_bytes > 0 || (waiting > 0 && info.Last_data_sent >= overdue))
	})
	return d
}

// awaitWritable returns once a connection has little left unsent, or has failed.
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

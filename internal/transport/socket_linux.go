package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// deferPortChoice leaves the source port to connect. Choosing it at bind would
// reserve it against every destination.
func deferPortChoice(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}

// limitUnsent keeps the queue in our hands instead of the kernel's, where a
// message could not overtake piece data and a cancelled piece could not be dropped.
func limitUnsent(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*wire.MaxData)
		})
	}
}

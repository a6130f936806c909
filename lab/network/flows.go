package network

import (
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A Flow is the sending half of an open TCP connection.
type Flow struct {
	To netip.Addr
	// Sent counts the bytes that have been acknowledged, and Idle is the time since data last left.
	Sent int64
	Idle time.Duration
}

// Flows lists the connections of the calling thread's namespace. Call it within [Network.OnNode] or [Network.OnHub].
func Flows() ([]Flow, error) {
	sockets, err := netlink.SocketDiagTCPInfo(unix.AF_INET)
	var flows []Flow
	for _, s := range sockets {
		if to, ok := netip.AddrFromSlice(s.InetDiagMsg.ID.Destination); ok && s.TCPInfo != nil {
			idle := time.Duration(s.TCPInfo.Last_data_sent) * time.Millisecond
			flows = append(flows, Flow{To: to.Unmap(), Sent: int64(s.TCPInfo.Bytes_acked), Idle: idle})
		}
	}
	return flows, err
}

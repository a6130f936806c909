package config

import (
	"net"
	"net/netip"
	"strings"
)

// RackAt returns the rack of a node that listens on an address. Unless --rack names one, the machines of one subnet and
// one zone count as a rack.
func (s Settings) RackAt(ip netip.Addr) string {
	if s.Rack != "" {
		return s.Rack
	}
	addrs, _ := net.InterfaceAddrs() // Without them the node is in no subnet, which costs only time.
	return strings.TrimSpace(s.Zone + " " + subnetOf(ip, addrs))
}

// subnetOf returns the subnet of one of a machine's addresses, or nothing if that is too small to hold a rack.
func subnetOf(ip netip.Addr, addrs []net.Addr) string {
	const minHostBits = 3
	for _, addr := range addrs {
		subnet, err := netip.ParsePrefix(addr.String())
		if err == nil && subnet.Addr() == ip && !ip.IsLoopback() && ip.BitLen()-subnet.Bits() >= minHostBits {
			return subnet.Masked().String()
		}
	}
	return ""
}

package config

import (
	"net"
	"net/netip"
	"testing"
)

func TestASubnetIsARackIfItCanHoldOne(t *testing.T) {
	for own, want := range map[string]string{
		"10.1.7.130/26":    "10.1.7.128/26",
		"fd00:0:0:7::5/64": "fd00:0:0:7::/64",
		"10.1.7.130/30":    "",
		"10.1.7.130/32":    "",
		"127.0.0.1/8":      "",
	} {
		var addrs []net.Addr
		for _, text := range []string{"10.0.0.1/8", own} {
			ip, network, _ := net.ParseCIDR(text)
			addrs = append(addrs, &net.IPNet{IP: ip, Mask: network.Mask})
		}
		if got := subnetOf(netip.MustParsePrefix(own).Addr(), addrs); got != want {
			t.Errorf("%s is in the rack %q, want %q", own, got, want)
		}
	}
}

func TestANamedRackOutranksTheZone(t *testing.T) {
	loopback := netip.MustParseAddr("127.0.0.1")
	for want, s := range map[string]Settings{"": {}, "west-1a": {Zone: "west-1a"}, "r7": {Rack: "r7", Zone: "west-1a"}} {
		if got := s.RackAt(loopback); got != want {
			t.Errorf("with the rack %q and the zone %q, the node is in %q", s.Rack, s.Zone, got)
		}
	}
}

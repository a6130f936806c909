package config

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// DefaultPort is the port of a --listen that names none.
const DefaultPort = 7400

// listenSpec is a parsed --listen. Peers know a node by one IP address and port, so every form must come down to one of
// the machine's addresses. At most one of ip, network and name is set; with none, the routing table decides.
type listenSpec struct {
	port    uint16
	ip      netip.Addr
	network netip.Prefix
	name    string // of an interface, or else of a host
	// roster is where routes must lead while no seed can be found.
	roster []netip.AddrPort
}

func parseListen(text string) (listenSpec, error) {
	const forms = "PORT, or an IP address, interface, network or host name with an optional :PORT, " +
		"such as 10.0.0.5:7400, eth0:7400 or 10.0.0.0/16:7400"
	if text == "" {
		return listenSpec{}, errors.New("--listen is required; give " + forms)
	}
	host, digits, err := net.SplitHostPort(text)
	switch {
	case strings.Trim(text, "0123456789") == "":
		host, digits = "", text
	case err != nil:
		host, digits = text, strconv.Itoa(DefaultPort)
	}
	port, err := strconv.ParseUint(digits, 10, 16)
	spec := listenSpec{port: uint16(port)}
	valid := err == nil && port != 0
	if ip, err := netip.ParseAddr(host); err == nil {
		spec.ip = ip
		valid = valid && wire.ValidAddr(netip.AddrPortFrom(ip, spec.port))
	} else if network, err := netip.ParsePrefix(host); err == nil {
		spec.network = network.Masked()
	} else {
		spec.name = host
		valid = valid && !strings.ContainsAny(host, "/:[] ")
	}
	if !valid {
		return spec, fmt.Errorf("--listen needs %s, not %q", forms, text)
	}
	if spec.ip.IsUnspecified() {
		return spec, fmt.Errorf("--listen needs one of this machine's own addresses in place of %s, since other nodes "+
			"know this one by it; give just the port to use the address that reaches the seeds", spec.ip)
	}
	return spec, nil
}

// choose returns the address to listen on. It keeps the current one for as long as that fits, because a node that
// changes its address has to join its site again.
func (l listenSpec) choose(ctx context.Context, dns Resolver, seeds []string, current netip.Addr,
) (netip.AddrPort, error) {
	if l.ip.IsValid() {
		return netip.AddrPortFrom(l.ip, l.port), nil
	}
	if l.name == "" && !l.network.IsValid() && IsLocal(current) {
		return netip.AddrPortFrom(current, l.port), nil // A new route is no reason to move.
	}
	candidates, err := l.candidates(ctx, dns, seeds)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("--listen: %w", err)
	}
	if !slices.Contains(candidates, current) {
		current = candidates[0]
	}
	return netip.AddrPortFrom(current, l.port), nil
}

// candidates returns the machine's addresses that fit, the best first. If there is none, the error says why.
func (l listenSpec) candidates(ctx context.Context, dns Resolver, seeds []string) ([]netip.Addr, error) {
	switch {
	case l.network.IsValid():
		addrs, err := net.InterfaceAddrs()
		if err != nil {
			return nil, err
		}
		ips := slices.DeleteFunc(ipsOf(addrs), func(ip netip.Addr) bool { return !l.network.Contains(ip) })
		return usable(ips, "this machine has no address in %s; `ip address` lists those that it has", l.network)
	case l.name == "":
		return l.routed(ctx, dns, seeds)
	}
	if device, err := net.InterfaceByName(l.name); err == nil {
		addrs, err := device.Addrs()
		if err != nil {
			return nil, err
		}
		return usable(ipsOf(addrs), "the interface %s has no address yet, other than a link-local one", l.name)
	}
	ips, err := dns.LookupNetIP(ctx, "ip", l.name)
	if err != nil {
		return nil, fmt.Errorf("%q is neither an interface of this machine nor a host name that resolves: %w", l.name, err)
	}
	for i, ip := range ips {
		ips[i] = ip.Unmap()
	}
	slices.SortFunc(ips, netip.Addr.Compare) // Name servers vary the order.
	found, err := usable(ips, "%s resolves to %v, and this machine has no such address", l.name, ips)
	if err == nil && found[0].IsLoopback() && slices.ContainsFunc(seedAddresses(ctx, dns, seeds), elsewhere) {
		return nil, fmt.Errorf("%s resolves to %s here, which the seeds cannot reach; "+
			"correct /etc/hosts, or give an interface, a network or just the port", l.name, found[0])
	}
	return found, err
}

// ownNameAddress is where Debian and Ubuntu put the machine's own name in /etc/hosts.
func ownNameAddress() netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 1, 1}) }

func elsewhere(seed netip.AddrPort) bool { return !seed.Addr().IsLoopback() }

// routed returns the addresses from which the machine reaches its seeds, or without seeds its default route's.
func (l listenSpec) routed(ctx context.Context, dns Resolver, seeds []string) ([]netip.Addr, error) {
	all := seedAddresses(ctx, dns, seeds)
	targets := slices.DeleteFunc(slices.Clone(all), func(seed netip.AddrPort) bool { return seed.Addr() == ownNameAddress() })
	if len(targets) == 0 && len(all) < len(seeds) {
		targets = l.roster
	}
	var ips []netip.Addr
	for _, seed := range targets { // A seed must listen where the others look for it.
		if seed.Port() == l.port && IsLocal(seed.Addr()) {
			ips = append(ips, seed.Addr())
		}
	}
	if len(targets) == 0 && len(all) >= len(seeds) { // There is no seed but this machine.
		// These are reserved for documentation, so only a default route leads to them.
		targets = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:9"), netip.MustParseAddrPort("[2001:db8::1]:9")}
	}
	for _, target := range targets {
		if conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(target)); err == nil { // It sends nothing.
			if from, ok := conn.LocalAddr().(*net.UDPAddr); ok {
				ips = append(ips, from.AddrPort().Addr())
			}
			_ = conn.Close()
		}
	}
	return usable(ips, "with only a port, the node uses the address that reaches its seeds, and no route leads to one; "+
		"check --join, or give an interface or a network too")
}

// seedAddresses returns the seeds' addresses of both families. Mistakes in the seeds are reported elsewhere.
func seedAddresses(ctx context.Context, dns Resolver, seeds []string) []netip.AddrPort {
	found, _ := new(Addresses).resolve(ctx, dns, seeds)
	return found
}

// usable returns those of the addresses that a node can be known by, with IPv4 before IPv6 and loopback last. If there
// is none, it returns the error described.
func usable(ips []netip.Addr, format string, args ...any) ([]netip.Addr, error) {
	var found []netip.Addr
	for _, ip := range ips {
		if ip = ip.Unmap(); !ip.IsLinkLocalUnicast() && IsLocal(ip) {
			found = append(found, ip)
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf(format, args...)
	}
	rank := func(ip netip.Addr) int {
		if ip.IsLoopback() {
			return 1000 + ip.BitLen()
		}
		return ip.BitLen()
	}
	slices.SortStableFunc(found, func(a, b netip.Addr) int { return rank(a) - rank(b) })
	return found, nil
}

func ipsOf(addrs []net.Addr) (ips []netip.Addr) {
	for _, addr := range addrs {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			ips = append(ips, prefix.Addr())
		}
	}
	return ips
}

// IsLocal reports whether the machine has an address, and can use it now.
func IsLocal(ip netip.Addr) bool {
	if !ip.IsValid() || ip.IsUnspecified() {
		return false
	}
	// Finding a route from the address to itself sends nothing. Binding alone would succeed under ip_nonlocal_bind.
	const discardPort = 9
	from := net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0))
	conn, err := net.DialUDP("udp", from, net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, discardPort)))
	if err != nil {
		return false
	}
	_ = conn.Close()
	return true
}

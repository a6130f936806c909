package cli

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/errcode"
)

// port is a listening socket that the daemon never lets go of, also while one node gives way to the next. Whoever had the
// endpoint's port instead would get the tokens of its clients, and could answer them with any weights.
type port struct {
	mu     sync.Mutex
	socket *os.File
	// besides is --endpoint, if the socket came from systemd and has another address. Others are the ports that serve it.
	besides netip.AddrPort
	others  map[netip.AddrPort]*port
}

// listen returns a listener of the caller's own on the socket, which it binds if need be.
func (p *port) listen(address string) (net.Listener, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.socket != nil {
		return net.FileListener(p.socket)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	if p.socket, err = listener.(*net.TCPListener).File(); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func (p *port) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.socket != nil {
		_ = p.socket.Close() // It was only listened on.
	}
	for _, other := range p.others {
		other.close()
	}
}

// inheritEndpoint takes the socket that a service manager keeps open between daemons, if it has passed one.
func (p *port) inheritEndpoint(settings config.Settings) error {
	if os.Getenv("LISTEN_PID") != strconv.Itoa(os.Getpid()) || os.Getenv("LISTEN_FDS") == "" {
		return nil
	}
	const (
		first  = 3
		advice = "give kettle.socket one ListenStream= with the endpoint's address, using `systemctl edit kettle.socket`"
	)
	syscall.CloseOnExec(first)
	p.socket = os.NewFile(first, "endpoint")
	listener, err := p.listen("")
	if err != nil {
		return errcode.New(errcode.Invalid, "cannot use the socket from systemd: %w; %s", err, advice)
	}
	defer func() { _ = listener.Close() }()
	given, isTCP := listener.Addr().(*net.TCPAddr)
	if !isTCP || os.Getenv("LISTEN_FDS") != "1" {
		return errcode.New(errcode.Invalid, "systemd has passed other sockets than the endpoint's; %s", advice)
	}
	wanted, err := netip.ParseAddrPort(settings.Endpoint)
	switch {
	case err != nil, sameAddress(wanted, given.AddrPort()):
	case given.IP.IsLoopback(): // The package's socket is there whatever the settings say.
		p.besides, p.others = wanted, map[netip.AddrPort]*port{}
	default: // It would open the endpoint to more callers than the settings do.
		return errcode.New(errcode.Invalid, "--endpoint is %s, but systemd listens on %s; %s", wanted, given, advice)
	}
	return nil
}

func sameAddress(a, b netip.AddrPort) bool {
	ipA, ipB := a.Addr().Unmap(), b.Addr().Unmap()
	return a.Port() == b.Port() && (ipA == ipB || ipA.IsUnspecified() && ipB.IsUnspecified())
}

// otherAddresses returns what must be bound for the port to answer at --endpoint too. A wildcard cannot be bound while systemd
// has one address of that port, so it is then each of the machine's others.
func (p *port) otherAddresses(inherited netip.AddrPort) (addrs []netip.AddrPort) {
	if !p.besides.Addr().IsUnspecified() || p.besides.Port() != inherited.Port() {
		return []netip.AddrPort{p.besides}
	}
	own, _ := net.InterfaceAddrs() // The caller looks again soon.
	for _, addr := range own {
		prefix, _ := netip.ParsePrefix(addr.String())
		if ip := prefix.Addr(); ip != inherited.Addr().Unmap() && !ip.IsLinkLocalUnicast() && config.IsLocal(ip) {
			addrs = append(addrs, netip.AddrPortFrom(ip, p.besides.Port()))
		}
	}
	return addrs
}

package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// A node that is out of touch with its site keeps dialling it, so both sides of an upgrade meet well within this time.
const (
	otherProtocolMemory = time.Minute
	maxOtherProtocols   = 1024
)

// otherProtocols has the machines of the site that have lately proven the fleet key, and spoken another protocol. Nothing
// but a hello passes between them and this node.
type otherProtocols = ttlcache.Cache[wire.Addr, status.Peer]

func newOtherProtocols() *otherProtocols {
	return ttlcache.New(ttlcache.WithTTL[wire.Addr, status.Peer](otherProtocolMemory), ttlcache.WithCapacity[wire.Addr, status.Peer](maxOtherProtocols))
}

// noteProtocol is given the hello of a daemon, but not that of a probe, which may be of another release than its daemon.
func (t *Transport) noteProtocol(hello *wire.Hello) {
	switch {
	case hello.Site != t.cfg.Site:
	case hello.Version == wire.Version:
		t.others.Delete(hello.From)
	default:
		t.others.Set(hello.From, status.Peer{Addr: hello.From.String(), Version: hello.Build, Protocol: hello.Version}, ttlcache.DefaultTTL)
	}
}

// OtherProtocols returns the machines of the site that speak another protocol, as far as they have lately been met.
func (t *Transport) OtherProtocols() (peers []status.Peer) {
	for _, item := range t.others.Items() {
		peers = append(peers, item.Value())
	}
	slices.SortFunc(peers, func(a, b status.Peer) int { return cmp.Compare(a.Addr, b.Addr) })
	return peers
}

// Outdated returns those of them that have yet to be upgraded to this node's protocol.
func (t *Transport) Outdated() (addrs []wire.Addr) {
	for addr, item := range t.others.Items() {
		if item.Value().Protocol < wire.Version {
			addrs = append(addrs, addr)
		}
	}
	slices.SortFunc(addrs, wire.Addr.Compare)
	return addrs
}

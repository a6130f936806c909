package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A listener that accepts nothing is what a paused daemon's machine shows.
func TestOnlyASiteLinkWaitsForAPausedPeer(t *testing.T) {
	t.Parallel()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = paused.Close() }()
	addr := netip.MustParseAddrPort(paused.Addr().String())
	e := listen(t, "a", auth.Key{1})
	probe, other := e.Dial(addr, "a", wire.ForSite), e.Dial(addr, "a", wire.ForPieces)
	if ended := <-e.events; ended.link != other {
		t.Fatal("the probe has timed out")
	}
	select {
	case <-e.events:
		t.Fatal("the probe has timed out")
	case <-time.After(2 * time.Second):
	}
	_ = paused.Close()
	if ended := <-e.events; ended.link != probe {
		t.Errorf("once the peer has ended, there comes %v", ended.what)
	}
}

package transport

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/netip"
	"testing"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAPeerWithAnOlderProtocolIsNoStranger(t *testing.T) {
	credentials, _ := auth.TLS(auth.Key{1})
	listener, err := tls.Listen("tcp", "127.0.0.1:0", credentials)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	addr := netip.MustParseAddrPort(listener.Addr().String())
	e := listen(t, "a", auth.Key{1})
	for version, want := range map[int]wire.Cause{wire.Version - 1: wire.OtherProtocol, wire.Version + 1: wire.OtherProtocol} {
		e.Dial(addr, "a", wire.ForSite)
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		var hello bytes.Buffer
		_ = wire.Encode(&hello, &wire.Hello{Version: version, From: addr, Site: "a"})
		_, _ = conn.Write(hello.Bytes())
		_, _ = io.Copy(io.Discard, conn)
		_ = conn.Close()
		if got := (<-e.events).what; got != want {
			t.Errorf("version %d ends the link with %q", version, got)
		}
	}
}

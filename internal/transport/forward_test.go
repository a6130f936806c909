package transport

import (
	"io"
	"net"
	"testing"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAConnectionThatIsForwardedToAnotherNodeCarriesNothing(t *testing.T) {
	dialler, other := listen(t, "a", auth.Key{}), listen(t, "a", auth.Key{})
	meant := freeAddr(t)
	forwarder, err := net.Listen("tcp", meant.String())
	if err != nil {
		t.Fatal(err)
	}
	defer forwarder.Close()
	dialler.Dial(meant, "a", wire.ForNames).Send(&wire.NameRequest{ID: 1})
	in, err := forwarder.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	out, err := net.Dial("tcp", other.cfg.Self.String())
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	go func() { _, _ = io.Copy(in, out) }()
	go func() { _, _ = io.Copy(out, in); _ = out.Close() }()

	other.expectCause(wire.Broken) // Its link ends before any message.
	dialler.expectCause(wire.OtherNode)
}

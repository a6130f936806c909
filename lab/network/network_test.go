package network

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"
)

func build(t *testing.T, layout Layout) Network {
	t.Helper()
	if !Privileged() {
		if os.Getenv("CI") == "true" {
			t.Fatal("network namespaces need root: run the tests with sudo")
		}
		t.Skip("network namespaces need root")
	}
	n, err := Namespaces(layout)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.Close() })
	return n
}

// arrives reports whether a datagram gets from one node to another. It fails the
// test if the sender is told of a loss.
func arrives(t *testing.T, n Network, from, to Host) bool {
	t.Helper()
	var in, out *net.UDPConn
	err := n.OnNode(to, func() (err error) {
		in, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(n.Addresses().Node(to), 0)))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	if err := n.OnNode(from, func() (err error) { out, err = net.DialUDP("udp", nil, in.LocalAddr().(*net.UDPAddr)); return err }); err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	for range 2 { // an ICMP error for the first would fail the second
		if _, err := out.Write([]byte{1}); err != nil {
			t.Fatalf("the sender was told: %v", err)
		}
	}
	_ = in.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
	_, err = in.Read(make([]byte, 1))
	return err == nil
}

func TestDropIsSilentOneWayAndHeals(t *testing.T) {
	n := build(t, Layout{Nodes: [][]int64{{0, 0}, {0}}})
	a, b, remote := Host{0, 0}, Host{0, 1}, Host{1, 0}
	heal, err := n.Drop([]netip.Prefix{Only(n.Addresses().Node(a))}, []netip.Prefix{n.Addresses().All()})
	if err != nil {
		t.Fatal(err)
	}
	if arrives(t, n, a, b) || arrives(t, n, a, remote) {
		t.Error("a packet left the node that was cut off")
	}
	if !arrives(t, n, b, a) || !arrives(t, n, remote, a) || !arrives(t, n, b, remote) {
		t.Error("the cut dropped other packets too")
	}
	if err := heal(); err != nil {
		t.Fatal(err)
	}
	if !arrives(t, n, a, b) || !arrives(t, n, a, remote) {
		t.Error("the cut did not heal")
	}
}

// Only upper bounds are checked: a busy machine may always be slower.
func TestLinksHoldTheirLimits(t *testing.T) {
	const rate = 8 << 20
	n := build(t, Layout{Nodes: [][]int64{{0, rate}, {0}, {0, 0}, {0}}, Between: map[[2]int]int64{{1, 3}: rate}})
	if err := n.Limit(Host{2, 0}, rate, 0); err != nil {
		t.Fatal(err)
	}
	for name, path := range map[string][2]Host{
		"into a node":   {{0, 0}, {0, 1}},
		"between sites": {{3, 0}, {1, 0}},
		"throttled":     {{2, 0}, {2, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got, err := Calibrate(n, path[0], path[1])
			t.Logf("%.3f of the nominal rate", float64(got)/rate)
			if err != nil || got <= 0 || got > rate*3/2 {
				t.Errorf("Calibrate = %d, %v; the limit is %d", got, err, rate)
			}
		})
	}
}

func TestLoopbackRangesDoNotCollide(t *testing.T) {
	seen := map[Addresses]bool{}
	for range 30 {
		n, err := Loopback()
		if err != nil {
			t.Fatal(err)
		}
		defer n.Close()
		if seen[n.Addresses()] {
			t.Fatalf("%v was handed out twice", n.Addresses().All())
		}
		seen[n.Addresses()] = true
		if err := n.Limit(Host{}, 1, 1); !errors.Is(err, ErrUnshaped) {
			t.Fatalf("Limit = %v", err)
		}
	}
}

func BenchmarkThousandNodes(b *testing.B) {
	rates := make([]int64, 1000)
	for i := range rates {
		rates[i] = 50 << 20
	}
	for b.Loop() {
		n, err := Namespaces(Layout{Nodes: [][]int64{rates}})
		if err != nil {
			b.Skip(err)
		}
		_ = n.Close()
	}
}

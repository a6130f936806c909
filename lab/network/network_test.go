package network

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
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
	n := build(t, Layout{Nodes: [][]Link{{{}, {}}, {{}}}})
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
	nodes := [][]Link{{{}, {Down: rate}}, {{}}, {{}, {}}, {{}}, {{Up: rate}, {}}, {{Up: 100 * rate}, {}}}
	n := build(t, Layout{Nodes: nodes, Between: map[[2]int]WAN{{1, 3}: {Rate: rate}}})
	if err := errors.Join(n.Limit(Host{2, 0}, Link{Up: rate}), n.Limit(Host{5, 0}, Link{Up: rate})); err != nil {
		t.Fatal(err)
	}
	for name, path := range map[string][2]Host{
		"into a node":    {{0, 0}, {0, 1}},
		"between sites":  {{3, 0}, {1, 0}},
		"out of a node":  {{4, 0}, {4, 1}},
		"slowed further": {{5, 0}, {5, 1}},
		"throttled":      {{2, 0}, {2, 1}},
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

// connection returns both ends of a connection between the first two nodes, closed when the test ends.
func connection(t *testing.T, n Network) (sender, receiver net.Conn) {
	t.Helper()
	sender, receiver, err := dial(n, Host{0, 0}, Host{0, 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(sender.Close(), receiver.Close()) })
	return sender, receiver
}

func TestBothEndsUseTheCongestionControl(t *testing.T) {
	available, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_available_congestion_control")
	for _, name := range strings.Fields(string(available)) {
		sender, receiver := connection(t, build(t, Layout{Nodes: [][]Link{{{}, {}}}, Congestion: name}))
		for _, conn := range []net.Conn{sender, receiver} {
			raw, _ := conn.(*net.TCPConn).SyscallConn()
			raw.Control(func(fd uintptr) {
				if got, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); got != name {
					t.Errorf("the socket uses %q (%v), want %q", got, err, name)
				}
			})
		}
	}
}

// At 100 bytes a second, the acknowledgements of this download would take minutes.
func TestAThinUplinkDoesNotCapTheDownloadAndThinLinksCarryFrames(t *testing.T) {
	const size = 1 << 20
	n := build(t, Layout{Nodes: [][]Link{{{}, {Up: 100, Down: 1 << 20}}}})
	sender, receiver := connection(t, n)
	go sender.Write(make([]byte, size))
	receiver.SetReadDeadline(time.Now().Add(30 * time.Second))
	if _, err := io.CopyN(io.Discard, receiver, size); err != nil {
		t.Fatal(err)
	}
	in, _ := n.Traffic(Host{0, 1})
	if in.Payload() < size || in.Bytes/in.Packets > bytesIn(2*burstTime, 1<<20) {
		t.Errorf("the link carried %+v", in)
	}
}

func TestAQueueHoldsItsTimeOfTraffic(t *testing.T) {
	const rate, datagram, sent = 100_000, 1000, 200
	for queue, want := range map[time.Duration]int64{200 * time.Millisecond: 20, time.Second: 100} {
		n := build(t, Layout{Nodes: [][]Link{{{}, {Down: rate, Queue: queue}}}})
		start := time.Now()
		n.OnNode(Host{0, 0}, func() error {
			conn, _ := net.ListenUDP("udp", nil)
			for range sent {
				conn.WriteToUDPAddrPort(make([]byte, datagram), netip.AddrPortFrom(n.Addresses().Node(Host{0, 1}), 9))
			}
			return conn.Close()
		})
		drained := bytesIn(time.Since(start), rate) / datagram
		var in Count
		for before := int64(-1); in.Packets != before; in, _ = n.Traffic(Host{0, 1}) {
			before = in.Packets
			time.Sleep(queue)
		}
		if in.Packets < want || in.Packets > want+drained+10 {
			t.Errorf("a queue of %v passed %d datagrams, want about %d", queue, in.Packets, want)
		}
	}
}

func needTUN(t *testing.T) {
	t.Helper()
	if _, err := os.Stat("/dev/net/tun"); err != nil {
		t.Skip("links with delay or loss need /dev/net/tun")
	}
}

func TestALinkBetweenSitesHasItsDelayAndRate(t *testing.T) {
	needTUN(t)
	const rate, roundTrip = 4 << 20, 80 * time.Millisecond
	between := map[[2]int]WAN{{0, 1}: {Rate: rate, RoundTrip: roundTrip}}
	n := build(t, Layout{Nodes: [][]Link{{{}}, {{}}}, Between: between})
	start := time.Now()
	sender, receiver, err := dial(n, Host{0, 0}, Host{1, 0})
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	defer receiver.Close()
	if took := time.Since(start); took < roundTrip*3/2 {
		t.Errorf("the handshake took only %v", took)
	}
	go sender.Write(make([]byte, 2*rate))
	if _, err := io.CopyN(io.Discard, receiver, 2*rate); err != nil || time.Since(start) < 2*time.Second {
		t.Errorf("two seconds of traffic took %v, with error %v", time.Since(start), err)
	}
	if got := n.FromSites(1); got < 2*rate || got > 3*rate {
		t.Errorf("the site counts %d bytes from others, want about %d", got, 2*rate)
	}
}

func TestARoundTripInsideASiteKeepsRatesCutsAndPackets(t *testing.T) {
	needTUN(t)
	const rate, roundTrip = 4 << 20, 40 * time.Millisecond
	for packet, set := range map[int64]int{DefaultPacket: 0, 9000: 9000} {
		n := build(t, Layout{Nodes: [][]Link{{{Up: rate}, {}}}, RoundTrip: roundTrip, Packet: set})
		a, b := Host{0, 0}, Host{0, 1}
		start := time.Now()
		sender, receiver, err := dial(n, a, b)
		if err != nil {
			t.Fatal(err)
		}
		if took := time.Since(start); took < roundTrip*3/2 {
			t.Errorf("the handshake took only %v", took)
		}
		go sender.Write(make([]byte, rate/2))
		if _, err := io.CopyN(io.Discard, receiver, rate/2); err != nil || time.Since(start) < time.Second/2 {
			t.Errorf("half a second of traffic took %v, with error %v", time.Since(start), err)
		}
		if in, _ := n.Traffic(b); in.Bytes/in.Packets > packet+ethernetHeader || in.Bytes/in.Packets < packet/2 {
			t.Errorf("with packets of %d, %d bytes came in %d", packet, in.Bytes, in.Packets)
		}
		_, err = n.Drop([]netip.Prefix{Only(n.Addresses().Node(a))}, []netip.Prefix{n.Addresses().All()})
		err = errors.Join(err, sender.Close(), receiver.Close())
		if err != nil || arrives(t, n, a, b) || !arrives(t, n, b, a) {
			t.Errorf("a cut dropped the wrong packets, with error %v", err)
		}
	}
}

func TestALinkBetweenSitesLosesPackets(t *testing.T) {
	needTUN(t)
	between := map[[2]int]WAN{{0, 1}: {Loss: 1}, {0, 2}: {Loss: 1e-12}}
	n := build(t, Layout{Nodes: [][]Link{{{}}, {{}}, {{}}}, Between: between})
	if arrives(t, n, Host{0, 0}, Host{1, 0}) || !arrives(t, n, Host{0, 0}, Host{2, 0}) {
		t.Error("the wrong link lost its packets")
	}
}

func TestTheHubAndOtherSitesShareALink(t *testing.T) {
	const rate = 2 << 20
	n := build(t, Layout{Nodes: [][]Link{{{}}, {{}}}, Shared: map[int]int64{0: rate, 1: 100 * rate}})
	var listener net.Listener
	err := n.OnNode(Host{0, 0}, func() (err error) { listener, err = net.Listen("tcp4", ":1"); return err })
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	send := func() error {
		conn, err := net.DialTimeout("tcp", n.Addresses().Node(Host{0, 0}).String()+":1", 10*time.Second)
		if err == nil {
			go func() { conn.Write(make([]byte, rate)); conn.Close() }()
		}
		return err
	}
	start := time.Now()
	if err := errors.Join(n.OnHub(send), n.OnNode(Host{1, 0}, send)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		conn, _ := listener.Accept()
		io.Copy(io.Discard, conn)
		conn.Close()
	}
	if took := time.Since(start); took < 1900*time.Millisecond {
		t.Errorf("a second of traffic from each took only %v", took)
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
		if err := n.Limit(Host{}, Link{Up: 1}); !errors.Is(err, ErrUnshaped) {
			t.Fatalf("Limit = %v", err)
		}
	}
}

func BenchmarkThousandNodes(b *testing.B) {
	rates := make([]Link, 1000)
	for i := range rates {
		rates[i] = Link{Up: 50 << 20, Down: 50 << 20}
	}
	for b.Loop() {
		n, err := Namespaces(Layout{Nodes: [][]Link{rates}})
		if err != nil {
			b.Skip(err)
		}
		_ = n.Close()
	}
}

func TestOnlyPacketsFromOtherRacksCrossARacksLink(t *testing.T) {
	n := build(t, Layout{Nodes: [][]Link{make([]Link, 4)}, Racks: map[int]Racks{0: {Size: 2}}})
	before := n.IntoRacks(0)
	if !arrives(t, n, Host{0, 2}, Host{0, 3}) || n.IntoRacks(0)[1] != before[1] {
		t.Errorf("a packet between mates was lost, or changed the counts from %v to %v", before, n.IntoRacks(0))
	}
	if !arrives(t, n, Host{0, 0}, Host{0, 3}) || n.IntoRacks(0)[1] == before[1] {
		t.Errorf("a packet from another rack was lost, or left the counts at %v", before)
	}
}

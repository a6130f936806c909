package transport

import (
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAConnectionUnderRenoSwitchesToBBR(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for _, name := range []string{"bbr", "reno"} {
		control(conn, func(fd int) { err = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) })
		if err != nil {
			t.Skipf("this user cannot choose %s: %v", name, err)
		}
	}
	if name := Congestion(); name == "" || SlowsOnLoss(name) {
		t.Errorf("a process that may choose BBR is said to get %q", name)
	}
	tolerateLoss(conn)
	control(conn, func(fd int) {
		if name, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "bbr" {
			t.Errorf("the connection runs under %q; error: %v", name, err)
		}
	})
}

func TestLinksInsideASiteDoNotUseBBR(t *testing.T) {
	if name, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control"); string(name) != "bbr\n" {
		t.Skip("BBR is not this machine's default")
	}
	_, _, near, far := request(t, 0)
	for _, end := range []wire.Link{near, far} {
		control(*end.(*link).socket.Load(), func(fd int) {
			if name, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); !SlowsOnLoss(name) {
				t.Errorf("a connection runs under %q; error: %v", name, err)
			}
		})
	}
}

func TestAPeerThatStopsReadingIsNotTakenForASlowNetwork(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for buffer := make([]byte, 1<<20); err == nil; {
		_ = conn.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
		_, err = conn.Write(buffer)
	}
	if d := inspect(conn); d.Sent == d.Acknowledged || d.Backlogged {
		t.Errorf("with the peer's window closed, the connection's delivery is %+v", d)
	}
}

func TestPieceDataWaitsInTheLinksQueueAndNotInTheKernel(t *testing.T) {
	const pieces = 16
	asker, holder, near, far := request(t, 0)
	// Left to grow, the peer's buffer would take all the pieces.
	if err := (*near.(*link).socket.Load()).(*net.TCPConn).SetReadBuffer(wire.MaxData); err != nil {
		t.Fatal(err)
	}
	var most atomic.Uint32
	watched := func([]byte, int64) bool {
		control(*far.(*link).socket.Load(), func(fd int) {
			if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				most.Store(max(most.Load(), info.Notsent_bytes))
			}
		})
		return true
	}
	for id := uint32(2); id <= pieces; id++ {
		near.Send(&wire.Request{ID: id, Key: key})
		expect[*wire.Request](holder)
	}
	for id := range uint32(pieces) {
		Upload(far, &wire.Piece{ID: id + 1, Key: key}, filler(watched), Coder{})
	}
	for range pieces {
		time.Sleep(20 * time.Millisecond) // The peer reads more slowly than the link could send.
		expect[committed](asker)
	}
	if most.Load() > 2*wire.MaxData {
		t.Errorf("a frame was put behind %d unsent bytes, which no message can pass", most.Load())
	}
}

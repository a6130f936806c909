package api

import (
	"math"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"
)

// maxHeaderBytes is far more than any client's request has.
const maxHeaderBytes = 64 << 10

// caller is a user of this machine, or else another machine.
type caller struct {
	uid     int
	machine netip.Addr
}

// limited is a listener that hangs up on a caller who has too many connections, so that nobody can take all of the
// daemon's memory or descriptors, or keep others out.
type limited struct {
	net.Listener
	each, all int

	mu    sync.Mutex // guards what follows
	open  map[caller]int
	total int
}

func limit(listener net.Listener) *limited {
	descriptors := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors)
	each := int(min(max(min(descriptors.Cur, math.MaxInt32)/16, 64), 1024))
	return &limited{Listener: listener, each: each, all: 4 * each, open: map[caller]int{}}
}

func (l *limited) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		tcp, isTCP := conn.(*net.TCPConn)
		if err != nil || !isTCP { // The control socket limits the connections that it hands over.
			return conn, err
		}
		if who := callerOf(tcp); l.count(who, 1) {
			return counted{tcp, sync.OnceFunc(func() { l.count(who, -1) })}, nil
		}
		_ = conn.Close()
	}
}

// count changes the number of a caller's connections, unless that would pass a limit.
func (l *limited) count(who caller, change int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open[who]+change > l.each || l.total+change > l.all {
		return false
	}
	l.total += change
	if l.open[who] += change; l.open[who] == 0 {
		delete(l.open, who)
	}
	return true
}

// callerOf names who is at the other end. A user can call from any loopback address, so those are not told apart.
func callerOf(conn *net.TCPConn) caller {
	from, _ := conn.RemoteAddr().(*net.TCPAddr)
	to, _ := conn.LocalAddr().(*net.TCPAddr)
	if uid, ok := socketOwner(from.AddrPort(), to.AddrPort()); ok {
		return caller{uid: uid}
	}
	if machine := from.AddrPort().Addr().Unmap(); !machine.IsLoopback() {
		return caller{uid: -1, machine: machine}
	}
	return caller{uid: -1}
}

type counted struct {
	*net.TCPConn
	release func()
}

func (c counted) Close() error {
	c.release()
	return c.TCPConn.Close()
}

package api

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/transport/descriptors"
)

// maxHeaderBytes is far more than any client's request has.
const maxHeaderBytes = 64 << 10

const (
	// A user of this machine may always have minEach connections, however many others have.
	minEach = 32
	// replyBytes bounds the memory of one caller's replies that are being made or sent.
	replyBytes = 256 << 20
)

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
	open  map[caller]*share
	total int
}

// share is what one caller has.
type share struct {
	connections int
	replies     *semaphore.Weighted
}

func limit(listener net.Listener) *limited {
	each := descriptors.PerCaller()
	return &limited{Listener: listener, each: each, all: 4 * each, open: map[caller]*share{}}
}

func (l *limited) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		tcp, isTCP := conn.(*net.TCPConn)
		if err != nil || !isTCP { // The control socket limits the connections that it hands over.
			return conn, err
		}
		who := callerOf(tcp)
		if s := l.enter(who); s != nil {
			return &counted{tcp, who, s, sync.OnceFunc(func() { l.leave(who) })}, nil
		}
		_ = conn.Close()
	}
}

// enter counts a connection and returns its caller's share, or nil if that would pass a limit.
func (l *limited) enter(who caller) *share {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.open[who]
	if s == nil {
		s = &share{replies: semaphore.NewWeighted(replyBytes)}
	}
	if assured := !who.machine.IsValid() && s.connections < minEach; s.connections >= l.each || l.total >= l.all && !assured {
		return nil
	}
	s.connections++
	l.total++
	l.open[who] = s
	return s
}

func (l *limited) leave(who caller) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.total--
	if l.open[who].connections--; l.open[who].connections == 0 {
		delete(l.open, who)
	}
}

// callerOf names who is at the other end. A user can call from any of this machine's addresses, and can hide a socket's
// owner by binding it to a device, so all who do that are one caller.
func callerOf(conn *net.TCPConn) caller {
	from, _ := conn.RemoteAddr().(*net.TCPAddr)
	to, _ := conn.LocalAddr().(*net.TCPAddr)
	if uid, ok := socketOwner(from.AddrPort(), to.AddrPort()); ok {
		return caller{uid: uid}
	}
	own, _ := net.InterfaceAddrs()
	if from.IP.IsLoopback() || slices.ContainsFunc(own, func(a net.Addr) bool {
		network, ok := a.(*net.IPNet)
		return ok && network.IP.Equal(from.IP)
	}) {
		return caller{uid: -1}
	}
	return caller{uid: -1, machine: from.AddrPort().Addr().Unmap()}
}

type counted struct {
	*net.TCPConn
	who     caller
	share   *share
	release func()
}

func (c *counted) Close() error {
	c.release()
	return c.TCPConn.Close()
}

// Reserve implements reserver.
func (c *counted) Reserve(ctx context.Context, bytes int64) (release func(), err error) {
	bytes = min(bytes, replyBytes)
	return func() { c.share.replies.Release(bytes) }, c.share.replies.Acquire(ctx, bytes)
}

// reserver is a connection whose caller has a share of memory.
type reserver interface {
	Reserve(ctx context.Context, bytes int64) (release func(), err error)
}

type connKey struct{}

// Reserve waits until the caller of a request has read enough of its other replies for one that takes so many bytes of
// memory. Unless it fails, release must be called once the reply has been sent.
func Reserve(request context.Context, bytes int64) (release func(), err error) {
	if conn, ok := request.Value(connKey{}).(reserver); ok {
		return conn.Reserve(request, bytes)
	}
	return func() {}, nil
}

// Caller returns a value that is the same for all the requests of one caller. It is nil for those that come by the
// control socket.
func Caller(request context.Context) any {
	if conn, ok := request.Value(connKey{}).(*counted); ok {
		return conn.who
	}
	return nil
}

package local

import (
	"context"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// HubUser is a node that says which hub it uses. A command's own settings may name another one, or none.
type HubUser interface {
	Hub() string
	// CheckURL fails if the hub must not be asked for a URL.
	CheckURL(ctx context.Context, address string) error
	// ServeEndpoint has the node's endpoint answer on a connection, and close it.
	ServeEndpoint(ctx context.Context, conn net.Conn) error
}

// Hub returns the URL of the node's hub.
func (c Client) Hub(ctx context.Context) (string, error) { return c.HubFor(ctx, "") }

// HubFor is Hub, for a command that will ask the hub for a path and query itself. It fails if that is about one of the
// fleet's own namespaces.
func (c Client) HubFor(ctx context.Context, query string) (string, error) {
	r, err := c.ask(ctx, request{Hub: true, Query: query})
	return r.Hub, err
}

func (x *exchange) hub(ctx context.Context, query string) error {
	node, ok := x.node.(HubUser)
	if !ok {
		return errUnexpected
	}
	if err := node.CheckURL(ctx, node.Hub()+query); err != nil {
		return err
	}
	return x.send(reply{Hub: node.Hub()}, nil)
}

// DialEndpoint returns a connection to the daemon's endpoint. That works wherever the socket does: from another network
// namespace, and also if the endpoint could not get its port.
func (c Client) DialEndpoint(ctx context.Context) (net.Conn, error) {
	call, err := c.start(ctx, request{Endpoint: true})
	if err != nil {
		return nil, err
	}
	defer call.hangUp()
	_, file, err := call.next()
	if err != nil {
		return nil, err
	}
	defer closeIfAny(file)
	return net.FileConn(file)
}

func (x *exchange) endpoint(ctx context.Context) error {
	node, ok := x.node.(HubUser)
	if !ok || x.embedded {
		return errUnexpected
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "endpoint"), os.NewFile(uintptr(pair[1]), "endpoint")
	defer closeIfAny(ours)
	defer closeIfAny(theirs)
	socket, err := net.FileConn(ours)
	if err != nil {
		return err
	}
	if !x.account.connections.TryAcquire(1) {
		_ = socket.Close()
		return overShare("connections")
	}
	c := &conn{UnixConn: socket.(*net.UnixConn), account: x.account}
	dispose := sync.OnceFunc(func() { x.account.dispose(c, func() { x.account.connections.Release(1) }) })
	if err := node.ServeEndpoint(ctx, &handed{c, x.account, x.caller(), dispose}); err != nil {
		return err
	}
	return x.send(reply{Endpoint: true}, theirs)
}

// handed is a connection to the endpoint, which counts among its user's.
type handed struct {
	net.Conn
	account *account
	caller  string
	dispose func()
}

// Caller is what api.NameCaller calls.
func (h handed) Caller() string { return h.caller }

// Reserve is what api.Reserve calls.
func (h handed) Reserve(ctx context.Context, bytes int64) (release func(), err error) {
	return h.account.reserve(ctx, bytes)
}

func (h handed) Close() error {
	h.dispose()
	return nil
}

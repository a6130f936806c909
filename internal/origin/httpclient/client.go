// Package httpclient is the HTTP client that every kind of origin uses. It follows redirects without leaking secrets,
// checks that a response has the range that was asked for, and classifies failures.
package httpclient

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"syscall"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/transport/descriptors"
)

const (
	// answerTimeout bounds each step before a body: dial, handshake and headers. See slow.go for the exception.
	answerTimeout = 10 * time.Second
	// idleConnections is how many connections to one host are kept for reuse.
	idleConnections = 64
	// maxUnevenFiles bounds the files whose part sizes a client remembers.
	maxUnevenFiles = 256
)

// Config says how to reach the origins.
type Config struct {
	// Hub is the hub's base URL. Its server is the only one to which a token is sent.
	Hub *url.URL
	// LocalIP is the node's own address. It is the source of a connection only if both ends are on loopback, so that a
	// local hub can tell the nodes of one machine apart. Otherwise the routing table chooses: the address that peers
	// use may be on a data network, to which the origin has no route.
	LocalIP netip.Addr
	// Origins are the servers that confined targets and locations may lead to.
	Origins source.Origins
	// Answered, if set, is given the status of each answer, or zero for a request that failed without one.
	Answered func(status int)
}

// Client sends requests to origins. It is safe for concurrent use.
type Client struct {
	hub       *url.URL
	transport *http.Transport
	slow      *slowServers
	// These are answerTimeout and slowAnswerTimeout, except in tests.
	patience, slowPatience time.Duration
	origins                source.Origins
	answered               func(status int)
	// unevenParts has the lists that [Client.Complete] has gathered, by the version whose checksum covers them.
	unevenParts *ttlcache.Cache[source.Key, source.Parts]
	// settled has a hash of each version that a Watch has seen to stand still.
	settled *ttlcache.Cache[[sha256.Size]byte, struct{}]
}

// New returns a client. It honours the variables of environment.go.
func New(config Config) *Client {
	dialer := &net.Dialer{Timeout: answerTimeout, Control: bindSource(config.LocalIP.Unmap())}

	// Origins cap each connection's rate, and HTTP/2 would put every lease on one.
	var protocols http.Protocols
	protocols.SetHTTP1(true)

	c := &Client{
		hub:      config.Hub,
		origins:  config.Origins,
		answered: config.Answered,
		transport: &http.Transport{
			Protocols:              &protocols,
			Proxy:                  Proxies(),
			TLSClientConfig:        TLS(),
			OnProxyConnectResponse: checkTunnel,
			DialContext:            dialer.DialContext,
			TLSHandshakeTimeout:    answerTimeout,
			MaxResponseHeaderBytes: 256 << 10,
			DisableCompression:     true,
			MaxConnsPerHost:        descriptors.PerOrigin(),
			MaxIdleConnsPerHost:    idleConnections,
			MaxIdleConns:           min(4*idleConnections, 2*descriptors.PerOrigin()),
			IdleConnTimeout:        90 * time.Second,
		},
	}
	c.unevenParts = ttlcache.New(ttlcache.WithCapacity[source.Key, source.Parts](maxUnevenFiles))
	c.settled = ttlcache.New(ttlcache.WithCapacity[[sha256.Size]byte, struct{}](maxSettled))
	c.slow, c.patience, c.slowPatience = newSlowServers(), answerTimeout, slowAnswerTimeout
	return c
}

// count reports how a request went, unless its caller gave it up.
func (c *Client) count(hop *http.Request, resp *http.Response) {
	switch {
	case c.answered == nil:
	case resp != nil:
		c.answered(resp.StatusCode)
	case !errors.Is(hop.Context().Err(), context.Canceled):
		c.answered(0)
	}
}

// Allows reports whether confined requests may go to a URL's server.
func (c *Client) Allows(url string) bool { return c.origins.Allows(url) }

// Proxy returns the host of the proxy that leads to a URL, or nothing.
func (c *Client) Proxy(to *url.URL) string {
	if proxy, err := c.transport.Proxy(&http.Request{URL: to}); err == nil && proxy != nil {
		return proxy.Host
	}
	return ""
}

// Answers reports whether a server answers a HEAD at all, with any status.
func (c *Client) Answers(ctx context.Context, at *url.URL) bool {
	status, _ := c.Status(ctx, at)
	return status != 0
}

// Status returns that of a server's answer to a HEAD, with its header, or zero if there is none.
func (c *Client) Status(ctx context.Context, at *url.URL) (int, http.Header) {
	resp, err := c.exchange(Request{Method: http.MethodHead}.hop(ctx, at, ""), c.patience)
	if err != nil {
		return 0, nil
	}
	_ = resp.Body.Close()
	return resp.StatusCode, resp.Header
}

// Close ends the client's own requests, and drops the connections that were kept for reuse.
func (c *Client) Close() {
	c.slow.close()
	c.transport.CloseIdleConnections()
}

// bindSource returns a dialer hook that applies Config.LocalIP. Unlike Dialer.LocalAddr, a hook sees the resolved
// destination.
func bindSource(ip netip.Addr) func(string, string, syscall.RawConn) error {
	return func(_, address string, conn syscall.RawConn) error {
		to, err := netip.ParseAddrPort(address)
		if err != nil || !carries(ip, to.Addr()) {
			return err
		}
		var local syscall.Sockaddr = &syscall.SockaddrInet6{Addr: ip.As16()}
		if ip.Is4() {
			local = &syscall.SockaddrInet4{Addr: ip.As4()}
		}
		var bindErr error
		err = conn.Control(func(fd uintptr) { bindErr = syscall.Bind(int(fd), local) })
		return cmp.Or(err, bindErr)
	}
}

// carries reports whether from is to be the source of a connection to to.
func carries(from, to netip.Addr) bool {
	return from.IsLoopback() && to.IsLoopback() && from.Is4() == to.Is4()
}

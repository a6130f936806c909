// Package origin speaks to the servers that content first comes from: a
// Hugging Face-style hub, or any HTTP server.
//
// Every error is a [problem.Error] or the caller's context's error. Nothing
// here retries, except to renew an expired signed link once: whether the origin
// is asked again is for the holder of a lease to decide. Tokens and query
// strings appear in no error, and a token is sent to the hub alone.
package origin

import (
	"cmp"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// DefaultHub is the hub of a client that is configured with none.
const DefaultHub = "https://huggingface.co"

const (
	// answerTimeout bounds each step before a body: dial, handshake and headers.
	answerTimeout = 10 * time.Second
	// idleConnections is how many connections to one host are kept for reuse.
	idleConnections = 64
)

// Config says how to reach the origins.
type Config struct {
	// Hub is the hub's base URL. Empty means DefaultHub.
	Hub string
	// LocalIP is the node's own address. It is the source of a connection only if both ends are on loopback, so that a
	// local hub can tell the nodes of one machine apart. Otherwise the routing table chooses: the address that peers
	// use may be on a data network, to which the origin has no route.
	LocalIP netip.Addr
	// Origins are the servers that confined targets and locations may lead to.
	Origins source.Origins
}

// Client looks up and reads files at their origin. It is safe for concurrent use.
type Client struct {
	hub       *url.URL
	transport *http.Transport
	links     *linkCache
	origins   source.Origins
}

// New returns a client. It honours HTTPS_PROXY, HTTP_PROXY, NO_PROXY,
// SSL_CERT_FILE and SSL_CERT_DIR.
func New(config Config) (*Client, error) {
	hub, err := parseURL(strings.TrimRight(cmp.Or(config.Hub, DefaultHub), "/"))
	if err != nil || hub.RawQuery != "" || hub.Fragment != "" {
		return nil, errcode.New(errcode.Invalid,
			"the hub's address must look like %s, without a password or query; correct --hub", DefaultHub)
	}
	dialer := &net.Dialer{Timeout: answerTimeout, Control: bindSource(config.LocalIP.Unmap())}

	// Origins cap each connection's rate, and HTTP/2 would put every lease on one.
	var protocols http.Protocols
	protocols.SetHTTP1(true)

	return &Client{
		hub:     hub,
		links:   newLinkCache(),
		origins: config.Origins,
		transport: &http.Transport{
			Protocols:              &protocols,
			Proxy:                  http.ProxyFromEnvironment,
			OnProxyConnectResponse: checkTunnel,
			DialContext:            dialer.DialContext,
			TLSHandshakeTimeout:    answerTimeout,
			ResponseHeaderTimeout:  answerTimeout,
			MaxResponseHeaderBytes: 256 << 10,
			DisableCompression:     true,
			MaxIdleConnsPerHost:    idleConnections,
			MaxIdleConns:           4 * idleConnections,
			IdleConnTimeout:        90 * time.Second,
			ReadBufferSize:         256 << 10,
		},
	}, nil
}

// HubAddress returns the hub's URL, with the proxy that leads to it, if any. Nodes with the same address are taken to
// ask the same hub. It holds no password.
func (c *Client) HubAddress() string {
	if proxy, err := c.transport.Proxy(&http.Request{URL: c.hub}); err == nil && proxy != nil {
		return c.hub.String() + " through " + proxy.Host
	}
	return c.hub.String()
}

// Close drops the connections that were kept for reuse.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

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

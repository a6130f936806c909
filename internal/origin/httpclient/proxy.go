package httpclient

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// tunnelError is a proxy's answer to CONNECT, when that is not 200.
type tunnelError struct {
	proxy  string
	status int
}

func (e tunnelError) Error() string {
	return fmt.Sprintf("the proxy %s answered CONNECT with status %d %s", e.proxy, e.status, http.StatusText(e.status))
}

// checkTunnel keeps the status of a failed CONNECT, which the transport would report only as text.
func checkTunnel(_ context.Context, proxy *url.URL, _ *http.Request, resp *http.Response) error {
	if resp.StatusCode == http.StatusOK {
		return nil
	}
	return tunnelError{proxy: proxy.Host, status: resp.StatusCode}
}

// refusal reports whether the proxy has decided against the tunnel, as opposed to failing to open it. Proxies that
// want a login may redirect to it.
func (e tunnelError) refusal() bool {
	switch e.status {
	case http.StatusRequestTimeout, http.StatusTooEarly, http.StatusTooManyRequests:
		return false
	case http.StatusNotImplemented, http.StatusNetworkAuthenticationRequired:
		return true
	}
	return e.status >= 300 && e.status < 500
}

// proxyRefused explains a proxy's refusal.
func (r Request) proxyRefused(at *url.URL, e tunnelError) *errcode.Error {
	advice := "have it allow " + at.Host + ", or change the daemon's HTTPS_PROXY or NO_PROXY"
	if e.status == http.StatusProxyAuthRequired {
		advice = "put the proxy's user name and password in the daemon's HTTPS_PROXY"
	}
	return r.Misconfigured("cannot reach %s: %v; %s", at.Host, e, advice)
}

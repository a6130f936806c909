package api

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// guard rejects requests from web pages. A browser on this machine can reach the loopback interface, and will do so for
// any page that it shows.
type guard struct {
	next  http.Handler
	names []string
}

func (g guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case !g.knownAs(r.Host):
		http.Error(w, "This node does not go by that host name. Use its IP address, or add the name with --endpoint-name.", http.StatusForbidden)
	case fromAnotherPage(r):
		http.Error(w, "This node does not answer requests that come from other web pages. Type its address into the address bar.", http.StatusForbidden)
	default:
		h := w.Header()
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("X-Frame-Options", "DENY")
		g.next.ServeHTTP(w, r)
	}
}

// knownAs stops DNS rebinding, in which a page's own host name comes to mean this
// machine. A page cannot choose what an IP address or localhost means.
func (g guard) knownAs(hostPort string) bool {
	host := strings.TrimSuffix((&url.URL{Host: hostPort}).Hostname(), ".")
	if _, err := netip.ParseAddr(host); err == nil {
		return true
	}
	same := func(name string) bool { return strings.EqualFold(name, host) }
	return same("localhost") || slices.ContainsFunc(g.names, same)
}

// fromAnotherPage reads the headers that browsers add and pages cannot forge. Even
// a plain GET has to be refused, since it may start a download.
func fromAnotherPage(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	// Browsers leave that header out when they call a plain HTTP address that is
	// not loopback.
	for _, name := range []string{"Origin", "Referer"} {
		if page := r.Header.Get(name); page != "" {
			if u, err := url.Parse(page); err != nil || !strings.EqualFold(u.Host, r.Host) {
				return true
			}
		}
	}
	return false
}

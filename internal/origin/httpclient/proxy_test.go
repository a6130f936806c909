package httpclient

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

func TestAProxysRefusalIsNotAnOutage(t *testing.T) {
	const secret = "s3cret"
	hub := &url.URL{Scheme: "https", Host: "hub.invalid"}
	for status, want := range map[int]errcode.Kind{
		302: errcode.Invalid, 403: errcode.Invalid, 405: errcode.Invalid, 407: errcode.Invalid, 501: errcode.Invalid,
		429: errcode.Unavailable, 502: errcode.Unavailable, 503: errcode.Unavailable,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
		}))
		defer server.Close()
		proxy := &url.URL{Scheme: "http", Host: server.Listener.Addr().String(), User: url.UserPassword("me", secret)}
		c := New(Config{Hub: hub})
		c.transport.Proxy = http.ProxyURL(proxy)
		_, err := c.Send(t.Context(), Request{URL: hub, Token: "hf_" + secret})
		if !errcode.Is(err, want) || strings.Contains(err.Error(), secret) {
			t.Fatalf("status %d gave %#v, want kind %s and no secret", status, err, want)
		}
		if !strings.Contains(err.Error(), "the proxy "+proxy.Host) {
			t.Errorf("the error for status %d does not name the proxy: %v", status, err)
		}
	}
}

// A cache may guess for how long a file stays the same, unless the request forbids that.
func TestACachingProxyAnswersNothingFromItsMemory(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Cache-Control") == "no-cache" {
			w.Header().Set("ETag", "new")
		}
	}))
	defer server.Close()
	origin := &url.URL{Scheme: "http", Host: "origin.invalid"}
	c := New(Config{Hub: origin})
	c.transport.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: server.Listener.Addr().String()})
	wantFresh := func(resp *http.Response, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		if _ = resp.Body.Close(); resp.Header.Get("ETag") != "new" {
			t.Error("the proxy was allowed to answer by itself")
		}
	}
	wantFresh(c.Send(t.Context(), Request{URL: origin}))
	wantFresh(c.Standard(Request{}).Do((&http.Request{URL: origin, Header: http.Header{}}).WithContext(t.Context())))
}

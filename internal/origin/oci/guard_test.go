package oci

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// useOwnResolver has names that begin with "unknown" not exist, those with "inside" lead to a private address, and all others fail.
func useOwnResolver(t *testing.T) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	usual := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = usual; _ = server.Close() })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.DialUDP("udp", nil, server.LocalAddr().(*net.UDPAddr))
	}}
	go func() {
		for packet := make([]byte, 1500); ; {
			var m dnsmessage.Message
			n, from, err := server.ReadFrom(packet)
			if err != nil || m.Unpack(packet[:n]) != nil {
				return
			}
			m.Response, m.Authoritative = true, true
			switch q := m.Questions[0]; {
			case strings.HasPrefix(q.Name.String(), "unknown"):
				m.RCode = dnsmessage.RCodeNameError
			case !strings.HasPrefix(q.Name.String(), "inside"):
				m.RCode = dnsmessage.RCodeServerFailure
			case q.Type == dnsmessage.TypeA:
				header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
				m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
			}
			reply, _ := m.Pack()
			_, _ = server.WriteTo(reply, from)
		}
	}()
}

func TestARegistryWhoseNameDoesNotResolveIsKeptFromInternalServers(t *testing.T) {
	useOwnResolver(t)
	var asked atomic.Bool
	internal := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { // It is the proxy too.
		asked.Store(true)
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer internal.Close()
	for _, c := range []struct {
		registry, named, proxy string
		sent, denied           bool
	}{
		{registry: "failing.test", named: internal.URL},
		{registry: "unknown.test", named: internal.URL},
		{registry: "inside.test", named: internal.URL, sent: true},
		{registry: "failing.test", named: "https://failing.store.test", proxy: internal.URL},
		{registry: "unknown.test", named: internal.URL, proxy: internal.URL, denied: true},
		{registry: "unknown.test", named: "https://inside.store.test", proxy: internal.URL, denied: true},
		{registry: "unknown.test", named: "http://unknown.store.test", proxy: internal.URL, denied: true},
		{registry: "unknown.test", named: "https://unknown.store.test", proxy: internal.URL, sent: true},
		{registry: "failing.test", named: "https://failing.test/token", proxy: internal.URL, sent: true},
	} {
		for name, value := range map[string]string{"http_proxy": c.proxy, "https_proxy": c.proxy, "all_proxy": "", "no_proxy": ""} {
			t.Setenv(name, value)
		}
		origins, err := source.ParseOrigins([]string{"oci://" + c.registry})
		if err != nil {
			t.Fatal(err)
		}
		client := httpclient.New(httpclient.Config{Hub: &url.URL{Scheme: "http", Host: "hub.invalid"}, Origins: origins})
		r, err := New(client).newRequest("oci://"+c.registry+"/lab/model", true)
		if err != nil {
			t.Fatal(err)
		}
		resp, err := client.Standard(r).Get(c.named)
		if err == nil {
			_ = resp.Body.Close()
		}
		client.Close()
		if sent := asked.Swap(false); sent != c.sent || errcode.Is(err, errcode.Denied) != c.denied {
			t.Errorf("%+v: sent %t: %v", c, sent, err)
		}
	}
}

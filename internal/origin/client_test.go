package origin

import (
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestMalformedHub(t *testing.T) {
	for _, hub := range []string{"hub.example", "ftp://hub", "http://", "http://me:" + secret + "@hub", "http://hub?" + secret} {
		_, err := New(Config{Hub: hub})
		wantKind(t, err, errcode.Invalid)
	}
}

func TestLocalIP(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has all of 127.0.0.0/8")
	}
	for local, want := range map[string]string{"127.0.0.9": "127.0.0.9:", "192.0.2.1": "127.0.0.1:", "::1": "127.0.0.1:"} {
		server := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasPrefix(r.RemoteAddr, want) {
				t.Errorf("LocalIP %s came from %s", local, r.RemoteAddr)
			}
			serveContent(w, r)
		})
		c, err := New(Config{LocalIP: netip.MustParseAddr(local)})
		must(t, err)
		lookup(t, c, source.Target{URL: server})
	}
}

// Go reads the variables for proxies and authorities once, so each case needs a
// process of its own.
func TestEnvironment(t *testing.T) {
	if url := os.Getenv("ORIGIN_TEST_URL"); url != "" {
		lookup(t, newClient(t, ""), source.Target{URL: url})
		return
	}
	if runtime.GOOS != "linux" {
		t.Skip("SSL_CERT_FILE is not used on every system")
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 1 {
			t.Errorf("the client spoke %s", r.Proto)
		}
		serveContent(w, r)
	}))
	server.EnableHTTP2, server.Config.ErrorLog = true, log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	_, err := newClient(t, "").Lookup(t.Context(), source.Target{URL: server.URL}, "", nil)
	wantKind(t, err, errcode.Invalid)

	authority := filepath.Join(t.TempDir(), "ca.pem")
	must(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	for url, variable := range map[string]string{
		server.URL:                "SSL_CERT_FILE=" + authority,
		"http://origin.invalid/a": "HTTP_PROXY=" + serve(t, serveContent),
	} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestEnvironment$")
		child.Env = []string{variable, "ORIGIN_TEST_URL=" + url, "GORACE=atexit_sleep_ms=0"}
		if out, err := child.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", variable, err, out)
		}
	}
}

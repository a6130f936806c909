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
	if carries(netip.MustParseAddr("127.0.0.9"), netip.MustParseAddr("192.0.2.1")) {
		t.Error("a loopback source would be used for the Internet")
	}
	if carries(netip.MustParseAddr("10.99.0.1"), netip.MustParseAddr("192.0.2.1")) {
		t.Error("an address on a data network would be used for the Internet")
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

func TestTokenOrder(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	steps := []struct{ variable, value, file string }{
		{"HOME", home, ".cache/huggingface/token"},
		{"XDG_CACHE_HOME", home + "/xdg", "xdg/huggingface/token"},
		{"HF_HOME", "~/hf", "hf/token"},
		{"HF_TOKEN_PATH", home + "/named", "named"},
		{"HUGGING_FACE_HUB_TOKEN", "HUGGING_FACE_HUB_TOKEN", ""},
		{"HF_TOKEN", " HF_TOKEN\n", ""},
	}
	for _, step := range steps[1:] {
		t.Setenv(step.variable, "")
	}
	if Token() != "" {
		t.Error("found a token where there is none")
	}
	for _, step := range steps {
		t.Setenv(step.variable, step.value)
		if step.file != "" {
			path := filepath.Join(home, step.file)
			must(t, os.MkdirAll(filepath.Dir(path), 0o700))
			must(t, os.WriteFile(path, []byte(step.variable+"\n"), 0o600))
		}
		if got := Token(); got != step.variable {
			t.Errorf("%s did not override %q", step.variable, got)
		}
	}
}

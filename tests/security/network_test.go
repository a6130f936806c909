package security

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestWithoutTheKeyNobodyGetsIn(t *testing.T) {
	c := cluster.New(t, 0, public)
	member, me := c.Serve(1)[0], c.Me()
	me.Run(0, "kettle", "pull", "--data", member.Data, public.Name, "--to", "got")
	id := me.Run(0, "kettle", "hash", "got").Stdout

	c.Key = auth.NewKey()
	outsider := c.Me().Serve()
	me.Run(timedOut, "kettle", "pull", "--data", outsider.Data, id, "--to", "loot", "--timeout", "1s")
	if status := member.Status(); !strings.Contains(status, `"members":1,`) || !strings.Contains(status, `"sent":0,`) {
		t.Error(status)
	}

	// Nor does a client that is not particular about whom it talks to.
	wrong, err := auth.TLS(c.Key)
	c.Must(err)
	for _, cfg := range []*tls.Config{{}, wrong} {
		cfg.InsecureSkipVerify, cfg.VerifyConnection, cfg.VerifyPeerCertificate, cfg.NextProtos = true, nil, nil, wrong.NextProtos
		conn, err := tls.Dial("tcp", member.Listen, cfg)
		if err == nil {
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(cluster.Patience))
			_, err = conn.Read(make([]byte, 1))
		}
		if err == nil || !strings.Contains(err.Error(), "remote error: tls") {
			t.Errorf("the handshake was not refused: %v", err)
		}
	}
}

func TestTheEndpointIsClosedToOtherMachinesAndToPages(t *testing.T) {
	if !netip.MustParseAddrPort(config.DefaultEndpoint).Addr().IsLoopback() {
		t.Error("the default endpoint is", config.DefaultEndpoint)
	}
	c := cluster.New(t, 0, public)
	n := c.Serve(1)[0]
	for _, path := range []string{"/", "/metrics", "/org/public/resolve/main/" + shard} {
		for _, header := range []string{"Host: evil.example", "Origin: http://evil.example", "Sec-Fetch-Site: cross-site"} {
			if status, _ := get(c, n.URL+path, header); status != http.StatusForbidden {
				t.Errorf("%s with %s: %d", path, header, status)
			}
		}
	}
	if asked := c.Hub.Counters(cluster.Site).Requests; len(asked) > 0 {
		t.Error("a page made the node ask the hub:", asked)
	}
}

func TestAHostileListingStaysInItsFolder(t *testing.T) {
	c := cluster.New(t, 0)
	me := c.Me()
	for i, path := range []string{"../escaped", "a/../../escaped", filepath.Join(me.Home, "escaped"), "link/escaped"} {
		hostile := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case strings.Contains(r.URL.Path, "/revision/"):
				fmt.Fprintf(w, `{"sha":"%040d","private":false}`, 1)
			case strings.Contains(r.URL.Path, "/tree/"): // The file is "x".
				fmt.Fprintf(w, `[{"type":"file","path":%q,"size":1,"oid":"c1b0730e0133447badcfd47fd144e254807b06e1"}]`, path)
			default:
				io.WriteString(w, "x")
			}
		}))
		defer hostile.Close()
		to, code := filepath.Join(me.Home, fmt.Sprint("to", i)), invalid
		c.Must(os.Mkdir(to, 0o755))
		c.Must(os.Symlink(me.Home, filepath.Join(to, "link")))
		if path == "link/escaped" {
			code = noAccess
		}
		me.With("KETTLE_HUB="+hostile.URL).Run(code, "kettle", "pull", "--data", t.TempDir(), "org/model", "--to", to)
		if _, err := os.Lstat(filepath.Join(me.Home, "escaped")); err == nil {
			t.Fatalf("%s escaped", path)
		}
	}
}

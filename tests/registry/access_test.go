//go:build linux

package registry

import (
	"bytes"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func digestOf(content []byte) string { return fmt.Sprintf("sha256:%x", sha256.Sum256(content)) }

func TestEachCallerProvesItsAccess(t *testing.T) {
	g, want := start(t), model(4*mib)
	digest := g.push("lab/secret:v1", want)
	g.allow("lab/secret", "ann", "bob")
	nodes, name := g.Serve(2), g.name("lab/secret:v1")
	g.Found()
	n, ann, bob, eve := nodes[0], g.as("ann"), g.as("bob"), g.as("eve")
	g.pull(ann, n, name)(0, want)
	g.pull(bob, nodes[1], name)(0, want)
	g.costs(want.size())

	id := ann.Run(0, "kettle", "hash", ann.Run(0, "kettle", "path", "--data", n.Data, name).Stdout).Stdout
	g.says(g.pull(g.Me(), n, name)(denied, nil), "docker login")
	g.pull(eve, n, name)(denied, nil)
	g.pull(eve, n, g.name("lab/secret@sha256:"+digest))(denied, nil)
	g.pull(eve, n, id)(notFound, nil)

	// Bob's bearer token is good for another hour.
	g.allow("lab/secret", "ann")
	g.comesTo(denied, bob, nodes[1], name)

	// In an outage, memory serves only those whom the registry last let in, whichever node they ask.
	g.inject(outage)
	g.Await("memory stands in", func() bool { return strings.Contains(g.pull(ann, nodes[1], name)(0, want), "no listing now") })
	g.pull(bob, n, name, "--timeout", "8s")(timedOut, nil)

	for _, n := range nodes {
		g.Must(filepath.WalkDir(n.Home, func(path string, e fs.DirEntry, err error) error {
			if content, _ := os.ReadFile(path); err == nil && bytes.Contains(content, []byte("s3cret")) {
				t.Errorf("%s has a secret", path)
			}
			return nil
		}))
	}
}

func TestSeeingAManifestIsNotAccess(t *testing.T) {
	g, want := start(t), files{"file": random(mib)}
	gated := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if user, _, _ := r.BasicAuth(); user != "ann" && strings.Contains(r.URL.Path, "/blobs/") {
			w.Header().Set("WWW-Authenticate", `Basic realm="gated"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		serveOneFile(w, r, digestOf(want["file"]), want["file"])
	}))
	defer gated.Close()
	n, ann, eve, host := g.Serve(1)[0], g.Me(), g.Me(), gated.Listener.Addr().String()
	g.oras(ann, "login", host, "--username", "ann", "--password", "s3cret")
	g.oras(eve, "login", host, "--username", "eve", "--password", "s3cret")
	g.pull(ann, n, "oci://"+host+"/lab/gated")(0, want)
	g.pull(eve, n, "oci://"+host+"/lab/gated")(denied, nil)
	g.pull(g.Me(), n, "oci://"+host+"/lab/gated")(denied, nil)
}

func TestAHEADDoesNotMakeAPrivateArtifactPublic(t *testing.T) {
	g, want := start(t), files{"file": random(mib)}
	gated := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if user, _, _ := r.BasicAuth(); user != "ann" && strings.Contains(r.URL.Path, "/blobs/") && r.Method == http.MethodGet {
			w.Header().Set("WWW-Authenticate", `Basic realm="gated"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		serveOneFile(w, r, digestOf(want["file"]), want["file"])
	}))
	defer gated.Close()
	n, ann, host := g.Serve(1)[0], g.Me(), gated.Listener.Addr().String()
	g.oras(ann, "login", host, "--username", "ann", "--password", "s3cret")
	g.pull(ann, n, "oci://"+host+"/lab/gated")(0, want)
	g.pull(g.Me(), n, "oci://"+host+"/lab/gated")(denied, nil)
	if shown := n.Run(0, "kettle", "ls", "--data", n.Data).Stdout; !strings.Contains(shown, "private") {
		t.Errorf("it is no longer private:\n%s", shown)
	}
}

func TestLoginsAreFoundAsDockerFindsThem(t *testing.T) {
	g, want := start(t), model(mib)
	g.push("lab/secret:v1", want)
	g.push("lab/open:v1", want)
	g.allow("lab/secret", "ann")
	g.allow("lab/open", anyone)
	n := g.Serve(1)[0]
	for _, test := range []struct {
		config, says string
		code         int
	}{
		{config: `{"credHelpers": {"HOST": "test"}}`},
		{config: `{"credsStore": "test"}`},
		{config: `{"auths": {"https://HOST/v1/": {"username": "ann", "password": "long-random-s3cret-of-ann"}}}`},
		{`{"auths": {"HOST": {"username": "ann", "password": "old-s3cret"}}}`, "log in again", denied},
		{`{"auths": {"127.0.0.1:1": {"username": "ann", "password": "long-random-s3cret-of-ann"}}}`, "wants a login", denied},
		{`{"credsStore": "absent"}`, "docker-credential-absent", denied},
		{`{"auths": {"HOST": {"auth": "czNjcmV0"}}}`, "config.json", denied},
		{`{"auths": `, "config.json", denied},
	} {
		u := g.Me()
		g.Must(os.WriteFile(u.Home+"/config.json", []byte(strings.ReplaceAll(test.config, "HOST", g.host)), 0o600))
		// A link, since a program that this process has just written may still be open in one of its children.
		g.Must(os.WriteFile(u.Home+"/get", []byte(`echo '{"Username": "ann", "Secret": "long-random-s3cret-of-ann"}'`), 0o600))
		g.Must(os.Symlink("/bin/sh", u.Home+"/docker-credential-test"))
		u = u.With("DOCKER_CONFIG="+u.Home, "PATH="+u.Home)
		if test.code == 0 {
			g.pull(u, n, g.name("lab/secret:v1"))(0, want)
			continue
		}
		g.says(g.pull(u, n, g.name("lab/secret:v1"))(test.code, nil), test.says)
		if test.says != "log in again" {
			g.pull(u, n, g.name("lab/open:v1"))(0, want)
		}
	}
}

// serveOneFile answers as a registry that lists a file with some digest, and serves other content for it.
func serveOneFile(w http.ResponseWriter, r *http.Request, digest string, content []byte) {
	if strings.Contains(r.URL.Path, "/blobs/") {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
		return
	}
	fmt.Fprintf(w, `{"schemaVersion": 2, "layers": [{"digest": %q, "size": %d, "annotations": {"org.opencontainers.image.title": "file"}}]}`,
		digest, len(content))
}

func TestKnowingADigestIsNotAccess(t *testing.T) {
	g, want := start(t), files{"file": random(4 * mib)}
	g.push("lab/secret:v1", want)
	g.push("lab/copy:v1", want)
	g.allow("lab/secret", "ann")
	g.allow("lab/copy", "ann")
	n, ann := g.Serve(1)[0], g.as("ann")
	g.pull(ann, n, g.name("lab/secret:v1"))(0, want)
	g.pull(ann, n, g.name("lab/copy:v1"))(0, want)
	g.costs(want.size())

	// An addition of the file would either be open to all, or have an identifier that nobody can pull.
	g.Must(os.WriteFile(ann.Home+"/added", want["file"], 0o644))
	g.says(ann.Run(denied, "kettle", "add", "--data", n.Data, "added").Stderr, "--private")

	// Eve has a login for a registry of her own, which is not to be tried at the first.
	bait := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, _, ok := r.BasicAuth(); !ok {
			w.Header().Set("WWW-Authenticate", `Basic realm="bait"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		serveOneFile(w, r, digestOf(want["file"]), make([]byte, want.size()))
	}))
	defer bait.Close()
	eve, host := g.Me(), bait.Listener.Addr().String()
	g.oras(eve, "login", host, "--username", "ann", "--password", passwordOf("ann"))
	g.says(g.pull(eve, n, "oci://"+host+"/lab/secret:v1")(denied, nil), "private elsewhere")
}

func TestATLSRegistryNeedsATrustedCertificate(t *testing.T) {
	g, want := start(t), files{"file": random(mib)}
	secure := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		serveOneFile(w, r, digestOf(want["file"]), want["file"])
	}))
	defer secure.Close()
	authority, name := filepath.Join(t.TempDir(), "ca.pem"), "oci://"+secure.Listener.Addr().String()+"/lab/model"
	g.Must(os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600))
	wary, trusting := g.Me().Serve(), g.Me().With("SSL_CERT_FILE="+authority).Serve()
	g.Settle()
	g.says(g.pull(wary.User, wary, name)(invalid, nil), "SSL_CERT_FILE")
	g.pull(trusting.User, trusting, name)(0, want)
}

func TestOrdinaryUsersReachOnlyAllowedRegistries(t *testing.T) {
	g, want := start(t), model(mib)
	g.push("lab/model:v1", want)
	g.allow("lab/model", anyone)
	u := g.User(12345)
	strict, open := g.Me().Serve(), g.Me().Serve("--allow-origin", "oci://"+g.host)
	g.Settle()
	g.pull(u, open, g.name("lab/model:v1"))(0, want)
	requests := g.requests.Load()
	g.says(g.pull(u, strict, g.name("lab/model:v1"))(denied, nil), "--allow-origin http://"+g.host)
	if g.requests.Load() != requests {
		t.Error("the registry was asked for a user who may not name it")
	}
}

func TestTheHubIsNotAskedAboutAPublishedNameAsARegistry(t *testing.T) {
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "team") {
			t.Errorf("the hub was asked for %s", r.URL)
		}
		http.NotFound(w, r)
	}))
	t.Cleanup(hub.Close)
	n := cluster.New(t, 0).Me().Serve("--hub", hub.URL, "--namespace", "team")
	if r := n.Start("kettle", "pull", "--data", n.Data, "oci://"+hub.Listener.Addr().String()+"/team/policy")(); !strings.Contains(r.Stderr, "namespace") {
		t.Errorf("the pull said: %s", r.Stderr)
	}
}

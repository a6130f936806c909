//go:build linux

package registry

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// The exit codes that these tests expect.
const invalid, notFound, denied, timedOut = 2, 3, 4, 5

const (
	mib = 1 << 20
	// anyone is the user of a request with no login.
	anyone = ""
)

// oras returns the path of the publisher, which Go builds once and then keeps in its cache.
var oras = sync.OnceValues(func() (string, error) {
	build := exec.Command("go", "tool", "-modfile=tools/oras.mod", "-n", "oras")
	build.Dir, build.Stderr = "../..", os.Stderr
	path, err := build.Output()
	return strings.TrimSpace(string(path)), err
})

func passwordOf(user string) string { return "long-random-s3cret-of-" + user }

// registry is a real registry, with a token service and a relay in front of it. As with most hosted ones, a blob that the
// caller may read is a redirect to a store.
type registry struct {
	*cluster.Cluster
	host, direct, store string // the relay, the registry itself, and the store's URL
	key                 *ecdsa.PrivateKey
	certificate         []byte
	relay               http.Handler

	limit          *rate.Limiter
	sent, requests atomic.Int64 // bytes by the store, and requests to the relay
	// fault, if set, sees each request first, and reports whether it has answered it.
	fault atomic.Pointer[func(w http.ResponseWriter, r *http.Request) bool]
	// readers has the users who may read each repository.
	readers sync.Map
}

func start(t *testing.T) *registry { return startIn(cluster.New(t, 0)) }

func startIn(c *cluster.Cluster) *registry {
	program, err := exec.LookPath("docker-registry")
	if err != nil {
		cluster.Missing(c.T, "docker-registry")
	}
	// An IP of the registry's own keeps other tests from taking its port.
	var ip [3]byte
	_, _ = rand.Read(ip[:])
	g := &registry{Cluster: c, direct: net.IPv4(127, ip[0]%100+2, ip[1], ip[2]%254+1).String() + ":22200", limit: rate.NewLimiter(rate.Inf, mib)}
	g.relay = &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: g.direct})
			r.Out.Host = r.In.Host
		},
		Transport:    &http.Transport{DisableCompression: true},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	g.key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	c.Must(err)
	issuer := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
	g.certificate, err = x509.CreateCertificate(rand.Reader, issuer, issuer, g.key.Public(), g.key)
	c.Must(err)
	front, store := httptest.NewUnstartedServer(http.HandlerFunc(g.serveFront)), httptest.NewUnstartedServer(http.HandlerFunc(g.serveStore))
	g.host, g.store = front.Listener.Addr().String(), "http://"+store.Listener.Addr().String()
	for _, server := range []*httptest.Server{front, store} {
		server.Start()
		c.Cleanup(server.Close)
	}

	dir := c.TempDir()
	c.Must(os.WriteFile(dir+"/issuer.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: g.certificate}), 0o600))
	c.Must(os.WriteFile(dir+"/config.yml", fmt.Appendf(nil, `version: 0.1
storage: {filesystem: {rootdirectory: %[1]s/data}, delete: {enabled: true}}
http: {addr: "%[2]s"}
auth: {token: {realm: "http://%[3]s/token", service: test, issuer: test, rootcertbundle: %[1]s/issuer.pem}}
`, dir, g.direct, g.host), 0o600))
	process := exec.Command(program, "serve", dir+"/config.yml")
	c.Must(process.Start())
	c.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
	})
	c.Await("the registry answers", func() bool {
		conn, err := net.Dial("tcp", g.direct)
		return err == nil && conn.Close() == nil
	})
	return g
}

// inject replaces the fault of the relay and the store.
func (g *registry) inject(fault func(w http.ResponseWriter, r *http.Request) bool) {
	g.fault.Store(&fault)
}

func (g *registry) faulted(w http.ResponseWriter, r *http.Request) bool {
	fault := g.fault.Load()
	return fault != nil && *fault != nil && (*fault)(w, r)
}

func outage(w http.ResponseWriter, _ *http.Request) bool {
	w.WriteHeader(http.StatusServiceUnavailable)
	return true
}

func (g *registry) serveFront(w http.ResponseWriter, r *http.Request) {
	switch g.requests.Add(1); {
	case g.faulted(w, r):
	case r.URL.Path == "/token":
		g.serveToken(w, r)
	case r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/blobs/sha256:") && g.wouldServe(r):
		http.Redirect(w, r, g.store+r.URL.Path+"?signature=s3cret-link", http.StatusTemporaryRedirect)
	default:
		g.relay.ServeHTTP(w, r)
	}
}

func (g *registry) wouldServe(r *http.Request) bool {
	head, answer := r.Clone(r.Context()), httptest.NewRecorder()
	head.Method = http.MethodHead
	g.relay.ServeHTTP(answer, head)
	return answer.Code < http.StatusMultipleChoices
}

func (g *registry) serveStore(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Authorization") != "" {
		g.Error("the store was sent a credential")
	}
	if !g.faulted(w, r) {
		repository, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v2/"), "/blobs/")
		r.Header.Set("Authorization", "Bearer "+g.bearer(repository, "pull"))
		g.relay.ServeHTTP(meter{w, g, r}, r)
	}
}

// meter counts and paces the store's bytes.
type meter struct {
	http.ResponseWriter
	registry *registry
	request  *http.Request
}

func (m meter) Write(p []byte) (int, error) {
	if err := m.registry.limit.WaitN(m.request.Context(), len(p)); err != nil {
		return 0, err
	}
	m.registry.sent.Add(int64(len(p)))
	return m.ResponseWriter.Write(p)
}

func (g *registry) serveToken(w http.ResponseWriter, r *http.Request) {
	user, password, _ := r.BasicAuth()
	if r.Header.Get("Authorization") != "" && password != passwordOf(user) {
		w.WriteHeader(http.StatusUnauthorized)
		return
	}
	repository := strings.Split(r.URL.Query().Get("scope")+":", ":")[1]
	var actions []string
	if readers, known := g.readers.Load(repository); user == "root" {
		actions = []string{"*"}
	} else if known && (slices.Contains(readers.([]string), user) || slices.Contains(readers.([]string), anyone)) {
		actions = []string{"pull"}
	}
	_ = json.NewEncoder(w).Encode(map[string]string{"token": g.bearer(repository, actions...)})
}

// bearer returns a signed token. It is good for an hour, whatever becomes of its holder's access.
func (g *registry) bearer(repository string, actions ...string) string {
	part := func(fields map[string]any) string {
		text, _ := json.Marshal(fields)
		return base64.RawURLEncoding.EncodeToString(text)
	}
	signed := part(map[string]any{"typ": "JWT", "alg": "ES256", "x5c": [][]byte{g.certificate}}) + "." + part(map[string]any{
		"iss": "test", "aud": "test", "exp": time.Now().Add(time.Hour).Unix(),
		"access": []any{map[string]any{"type": "repository", "name": repository, "actions": actions}},
	})
	sum := sha256.Sum256([]byte(signed))
	r, s, _ := ecdsa.Sign(rand.Reader, g.key, sum[:])
	return signed + "." + base64.RawURLEncoding.EncodeToString(append(r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32))...))
}

func (g *registry) allow(repository string, readers ...string) { g.readers.Store(repository, readers) }

// name returns the target for REPOSITORY:TAG.
func (g *registry) name(reference string) string { return "oci://" + g.host + "/" + reference }

func (g *registry) oras(u cluster.User, args ...string) string {
	g.Helper()
	program, err := oras()
	if err != nil {
		cluster.Missing(g.T, fmt.Sprintf("oras, which Go downloads once and builds from tools/oras.mod (%v)", err))
	}
	return u.Run(0, program, append(args, "--plain-http")...).Stdout
}

// as returns a user who has logged in with oras.
func (g *registry) as(user string) cluster.User {
	u := g.Me()
	g.oras(u, "login", g.host, "--username", user, "--password", passwordOf(user))
	return u
}

// files is the content of a folder, by path.
type files map[string][]byte

func random(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.Read(content)
	return content
}

func model(size int) files {
	return files{"config.json": random(100), "empty": nil, "model.safetensors": random(size), "extra/adapter.bin": random(size / 4)}
}

func (f files) size() (total int) {
	for _, content := range f {
		total += len(content)
	}
	return total
}

// push publishes files, and returns the manifest's digest without its algorithm. Args replace the list of files.
func (g *registry) push(reference string, content files, args ...string) string {
	g.Helper()
	u := g.as("root")
	for path, data := range content {
		g.Must(os.MkdirAll(filepath.Dir(filepath.Join(u.Home, path)), 0o755))
		g.Must(os.WriteFile(filepath.Join(u.Home, path), data, 0o644))
	}
	if args == nil {
		args = slices.Sorted(maps.Keys(content))
	}
	digest := g.oras(u, slices.Concat([]string{"push", g.host + "/" + reference, "--format", "go-template={{.digest}}"}, args)...)
	return strings.TrimPrefix(digest, "sha256:")
}

// costs fails the test unless the store has sent between one and 1.3 times so many bytes.
func (g *registry) costs(size int) {
	g.Helper()
	if copies := float64(g.sent.Load()) / float64(size); copies < 1 || copies > 1.3 {
		g.Errorf("the store sent %.2f copies", copies)
	}
}

// holds fails the test unless a folder has exactly the given files.
func (g *registry) holds(dir string, want files) {
	g.Helper()
	found := files{}
	_ = fs.WalkDir(os.DirFS(dir), ".", func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() && !strings.HasPrefix(path, ".cache/") {
			found[path], _ = os.ReadFile(filepath.Join(dir, path))
		}
		return nil
	})
	if !maps.EqualFunc(found, want, bytes.Equal) {
		g.Errorf("%s has %q, and not the published %q", dir, slices.Sorted(maps.Keys(found)), slices.Sorted(maps.Keys(want)))
	}
}

// pull starts a pull into a new folder. The function that it returns checks its exit code and its folder, and returns all that it printed.
func (g *registry) pull(u cluster.User, n *cluster.Node, target string, flags ...string) (ends func(code int, want files) string) {
	dir := filepath.Join(u.Home, rand.Text())
	wait := u.Start("kettle", append([]string{"pull", "--data", n.Data, target, "--to", dir}, flags...)...)
	return func(code int, want files) string {
		g.Helper()
		r := wait()
		if r.Code != code {
			g.Fatalf("a pull of %s exited with %d, not %d:\n%s\n%s", target, r.Code, code, r.Stdout, r.Stderr)
		}
		g.holds(dir, want)
		if strings.Contains(r.Stdout+r.Stderr, "s3cret") {
			g.Errorf("a pull printed a secret:\n%s\n%s", r.Stdout, r.Stderr)
		}
		return r.Stdout + r.Stderr
	}
}

// comesTo waits until a pull exits with some code, since a site repeats an answer for a few seconds.
func (g *registry) comesTo(code int, u cluster.User, n *cluster.Node, target string) {
	g.Helper()
	g.Await(fmt.Sprint("a pull exits with ", code), func() bool {
		return u.Start("kettle", "pull", "--data", n.Data, target, "--dry-run")().Code == code
	})
}

func (g *registry) says(output, text string) {
	g.Helper()
	if !strings.Contains(output, text) {
		g.Errorf("%q is not in:\n%s", text, output)
	}
}

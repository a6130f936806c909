//go:build linux

package operations

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/serveargs"
)

const (
	siteName = "paris"
	token    = "hf_good"
	// patience is for what must happen. No test depends on how soon.
	patience = 2 * time.Minute
)

// TestMain turns the test binary into kettle when it is run under that name.
func TestMain(m *testing.M) {
	if os.Args[0] == "kettle" {
		os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

// site is a hub, and daemons on this machine's loopback interface.
type site struct {
	*testing.T
	hub *hub.Hub
	// link is the origin link. Slowing it keeps a pull going for as long as a test needs.
	link  *rate.Limiter
	key   auth.Key
	flags []string
	nodes []*node
}

type node struct {
	site              *site
	dir, listen, http string
	daemon            *process
}

func newSite(t *testing.T, nodes int, flags []string, repos ...hub.Repo) *site {
	t.Parallel()
	s := &site{T: t, link: rate.NewLimiter(rate.Inf, slice), key: auth.NewKey(), flags: flags}
	var err error
	s.hub, err = hub.Start(hub.Config{
		Sites: []hub.Site{{Name: siteName}}, Repos: repos,
		Listen: func(network, address string) (net.Listener, error) {
			l, err := net.Listen(network, address)
			return shapedListener{l, s.link}, err
		},
	})
	s.check(err)
	t.Cleanup(func() {
		s.link.SetLimit(rate.Inf)
		s.hub.Close()
	})
	for range nodes {
		s.addNode().start()
	}
	if nodes > 0 {
		s.awaitWhole()
	}
	if nodes > 0 && slices.Contains(flags, "--namespace") {
		s.nodes[0].run(0, "init")
	}
	return s
}

func (s *site) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

var addresses atomic.Uint32

// addNode gives a node a loopback address of its own, so that its ports stay free
// while it restarts.
func (s *site) addNode() *node {
	dir, err := os.MkdirTemp("", "kettle")
	s.check(err)
	s.Cleanup(func() { os.RemoveAll(dir) })
	s.check(os.Chmod(dir, 0o755))
	pid, count := os.Getpid(), addresses.Add(1)
	ip := net.IPv4(127, 128|byte(pid>>8), byte(pid), byte(count%250+1))
	port := 17000 + 2*(count/250)
	n := &node{site: s, dir: dir, listen: fmt.Sprintf("%s:%d", ip, port), http: fmt.Sprintf("%s:%d", ip, port+1)}
	n.setKeys(s.key)
	s.nodes = append(s.nodes, n)
	return n
}

func (s *site) await(what string, done func() bool) {
	s.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, n := range s.nodes {
				ctx, cancel := context.WithTimeout(s.Context(), 5*time.Second) // Its daemon may be paused.
				view, _ := local.Client{Data: n.data()}.Status(ctx)
				cancel()
				s.Logf("%+v", view)
			}
			s.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (s *site) awaitWhole() {
	s.Helper()
	s.await("all nodes follow one coordinator", func() bool {
		first := s.nodes[0].status()
		for _, n := range s.nodes {
			if view := n.status(); view.Members != len(s.nodes) || view.Coordinator == "" || view.Coordinator != first.Coordinator {
				return false
			}
		}
		return true
	})
}

func (s *site) originBytes() int64 { return s.hub.Counters(siteName).Bytes }

// pullAll starts a pull on every node, and returns a function that sees them finish.
func (s *site) pullAll(repo string) (finish func()) {
	var finishes []func()
	for _, n := range s.nodes {
		finishes = append(finishes, n.pull(repo))
	}
	return func() {
		s.Helper()
		for _, finish := range finishes {
			finish()
		}
	}
}

func (n *node) data() string { return filepath.Join(n.dir, "data") }

func (n *node) setKeys(keys ...auth.Key) {
	var text string
	for _, key := range keys {
		text += key.Text() + "\n"
	}
	n.site.check(os.WriteFile(filepath.Join(n.dir, "key"), []byte(text), 0o600))
}

func (n *node) start(flags ...string) {
	s := n.site
	args := []string{
		"serve", "--site", siteName, "--listen", n.listen, "--join", s.nodes[0].listen, "--key-file", "key",
		"--hub", s.hub.URL(siteName), "--endpoint", n.http,
	}
	n.daemon = s.launch(n.command(serveargs.KeepLast(append(append(args, s.flags...), flags...))...))
	s.await("the daemon answers", func() bool { return n.status().Listen != "" })
}

func (n *node) stop() {
	n.site.Helper()
	n.site.check(n.daemon.cmd.Process.Signal(syscall.SIGTERM))
	n.daemon.expect(0)
}

// status is zero while no daemon answers.
func (n *node) status() status.Node {
	s, _ := local.Client{Data: n.data()}.Status(n.site.Context())
	return s
}

// pull starts a pull, and returns a function that sees it finish with the hub's bytes.
func (n *node) pull(repo string) (finish func()) {
	s := n.site
	p := s.launch(n.command("pull", repo, "--to", repo))
	return func() {
		s.Helper()
		p.expect(0)
		for _, f := range s.hub.Versions(repo, hub.DefaultBranch)[0].Files {
			content, err := os.ReadFile(filepath.Join(n.dir, repo, f.Path))
			if s.check(err); fmt.Sprintf("%x", sha256.Sum256(content)) != f.SHA256 {
				s.Fatalf("%s on %s differs from the hub's", f.Path, n.listen)
			}
		}
	}
}

// run runs a command that must exit with the given code, and returns its output.
func (n *node) run(code int, args ...string) string {
	n.site.Helper()
	return n.site.launch(n.command(args...)).expect(code)
}

func (n *node) command(args ...string) *exec.Cmd {
	return &exec.Cmd{
		Path: "/proc/self/exe", Args: append([]string{"kettle"}, args...), Dir: n.dir,
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
		Env:         []string{"KETTLE_CONFIG=/dev/null", "KETTLE_DATA=" + n.data(), "HF_TOKEN=" + token, "GORACE=atexit_sleep_ms=0", "GOMAXPROCS=2"},
	}
}

type process struct {
	site   *site
	cmd    *exec.Cmd
	output transcript
	exited chan struct{}
}

// transcript is a process's output, which a test may read while the process writes.
type transcript struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (t *transcript) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(p)
}

func (t *transcript) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

func (s *site) launch(cmd *exec.Cmd) *process {
	p := &process{site: s, cmd: cmd, exited: make(chan struct{})}
	cmd.Stdout, cmd.Stderr = &p.output, &p.output
	s.check(cmd.Start())
	go func() {
		defer close(p.exited)
		cmd.Wait()
	}()
	s.Cleanup(func() {
		cmd.Process.Kill()
		if <-p.exited; s.Failed() {
			s.Logf("%s\n%s", strings.Join(cmd.Args, " "), &p.output)
		}
	})
	return p
}

func (p *process) expect(code int) (output string) {
	p.site.Helper()
	p.site.await(p.cmd.Args[1]+" exits", func() bool {
		select {
		case <-p.exited:
			return true
		default:
			return false
		}
	})
	if got := p.cmd.ProcessState.ExitCode(); got != code {
		p.site.Fatalf("%v exited with %d, want %d", p.cmd.Args, got, code)
	}
	return p.output.String()
}

func (s *site) contains(text string, parts ...string) {
	s.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			s.Fatalf("no %q in:\n%s", part, text)
		}
	}
}

// repo has files of one size.
func repo(name string, files int, size int64) hub.Repo {
	r := hub.Repo{Name: name}
	for i := range files {
		r.Files = append(r.Files, hub.File{Path: fmt.Sprintf("%s-%d.bin", filepath.Base(name), i), Size: size})
	}
	return r
}

func private(r hub.Repo) hub.Repo {
	r.Access, r.Tokens = hub.Private, []string{token}
	return r
}

// slice is how much the origin link sends at once.
const slice = 4 << 10

type shapedListener struct {
	net.Listener
	link *rate.Limiter
}

func (l shapedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return shapedConn{c, l.link}, err
}

type shapedConn struct {
	net.Conn
	link *rate.Limiter
}

func (c shapedConn) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		n := min(len(p)-sent, slice)
		c.link.WaitN(context.Background(), n)
		n, err = c.Conn.Write(p[sent : sent+n])
		sent += n
	}
	return sent, err
}

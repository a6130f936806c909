//go:build audit

package audit

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/lab/serveargs"
)

var (
	kettle = flag.String("kettle", "../../bin/kettle", "the binary to audit")
	seed   = flag.Uint64("seed", rand.Uint64(), "the seed of contents and random faults")

	// Ports stay below the range from which the kernel picks its own.
	nextPort atomic.Int32
	basePort = 10000 + rand.Int32N(15000)
)

// uneven is the usual release: 4 s of the origin link.
var uneven = map[string]int{"big.bin": 9*mib + 17, "small.bin": 3 * mib, "one-piece.bin": 100 * kib, "config.json": 700}

// site is some daemons and their hub. A failed test leaves its folder as evidence.
type site struct {
	*testing.T
	*hub
	name, dir, key string
	rng            *rand.Rand
	nodes          []*node
	join           string
	flags, env     []string
	ids            map[string]string // the identifier that each path was first given
	// unsealed has what the hub had sent of each file when a daemon was last ended before any had sealed it.
	unsealed map[string]int
}

// node is one daemon.
type node struct {
	site         *site
	data, listen string
	process      *exec.Cmd
}

// plan lays out a site whose first three nodes are its --join, and starts nothing.
func plan(t *testing.T, name string, nodes int, files release) *site {
	dir, err := os.MkdirTemp("", "kettle-audit-")
	s := &site{T: t, name: name, dir: dir, rng: rand.New(rand.NewPCG(*seed, 0)), ids: map[string]string{}, unsealed: map[string]int{}}
	s.must(err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("seed %d; evidence in %s", *seed, dir)
		} else {
			s.must(os.RemoveAll(dir))
		}
	})
	if files == nil {
		files = newRelease(s.rng, uneven)
	}
	s.hub, s.key = newHub(t, files), filepath.Join(dir, "key")
	key, err := s.command("keygen").Output()
	s.must(err)
	s.must(os.WriteFile(s.key, key, 0o600))
	var joins []string
	for range nodes {
		joins = append(joins, s.addNode().listen)
	}
	s.join = strings.Join(joins[:min(3, nodes)], ",")
	return s
}

// start begins a parallel test with a running site and the usual release.
func start(t *testing.T, nodes int) *site {
	t.Parallel()
	return plan(t, "main", nodes, nil).boot()
}

func (s *site) boot() *site {
	each(s.nodes, (*node).boot)
	for _, n := range s.nodes {
		s.await("the site forms", func() bool { return n.status().Members == len(s.nodes) })
	}
	time.Sleep(time.Second)
	return s
}

func (s *site) addNode() *node {
	n := &node{site: s, data: filepath.Join(s.dir, fmt.Sprint("n", len(s.nodes))), listen: freeAddress()}
	s.nodes = append(s.nodes, n)
	s.Cleanup(n.kill)
	return n
}

func freeAddress() string {
	for {
		address := fmt.Sprint("127.0.0.1:", basePort+nextPort.Add(2))
		if l, err := net.Listen("tcp", address); err == nil && l.Close() == nil {
			return address
		}
	}
}

func (s *site) command(args ...string) *exec.Cmd {
	cmd := exec.Command(*kettle, args...)
	cmd.Env = append([]string{"HOME=" + s.dir, "GOMAXPROCS=2", "KETTLE_LOG_LEVEL=debug"}, s.env...)
	return cmd
}

func (s *site) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *site) await(what string, done func() bool) {
	s.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("waited a minute until %s", what)
		}
	}
}

// reach waits until the hub has sent a share of the release.
func (s *site) reach(share float64) {
	s.Helper()
	s.await("the hub has sent enough", func() bool { return float64(s.bytes("")) >= share*float64(s.files.size()) })
}

func (s *site) coordinator() (found *node) {
	s.await("there is a coordinator", func() bool {
		i := slices.IndexFunc(s.nodes, func(n *node) bool { return n.status().Coordinator == n.listen })
		found = s.nodes[max(i, 0)]
		return i >= 0
	})
	return found
}

// fetcher returns the node with the most leases.
func (s *site) fetcher() (found *node) {
	s.await("a node has a lease", func() bool {
		leases := map[*node]int{}
		each(s.nodes, func(n *node) { leases[n] = n.status().Leases })
		found = slices.MaxFunc(s.nodes, func(a, b *node) int { return cmp.Compare(leases[a], leases[b]) })
		return leases[found] > 0
	})
	return found
}

func (s *site) except(nodes ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(nodes, n) })
}

func each(nodes []*node, do func(*node)) {
	for _, n := range nodes {
		do(n)
	}
}

func (n *node) boot() {
	s := n.site
	log, err := os.OpenFile(n.data+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	s.must(err)
	defer log.Close()
	n.process = s.command(serveargs.KeepLast(append([]string{
		"serve", "--data", n.data, "--site", s.name, "--listen", n.listen, "--join", s.join,
		"--key-file", s.key, "--hub", s.URL, "--endpoint", freeAddress(),
		"--hub-name", "audit", // Each site has a server of its own, which stands for the same hub.
	}, s.flags...))...)
	n.process.Stderr = log
	s.must(n.process.Start())
	s.await("the daemon answers", func() bool { return n.status().Listen != "" })
}

func (n *node) end(signal syscall.Signal) {
	if n.process != nil {
		n.site.endings.Add(1)
		_ = n.process.Process.Signal(signal)
		_ = n.process.Wait()
		n.site.endings.Add(1)
		n.process = nil
		for name := range n.site.files {
			if sent := n.site.bytes(name); sent > 0 && len(n.site.seals(name)) == 0 {
				n.site.unsealed[name] = sent
			}
		}
	}
}

// seals returns, for each time that a daemon has sealed a file, how much of it that daemon had from the origin.
func (s *site) seals(name string) (fromOrigin []int) {
	line := regexp.MustCompile(fmt.Sprintf(`"sealed a file" key=\S+-%d origin=(\d+)`, len(s.files[name])))
	for _, n := range s.nodes {
		log, _ := os.ReadFile(n.data + ".log") // A node that has not started has none.
		for _, match := range line.FindAllSubmatch(log, -1) {
			bytes, _ := strconv.Atoi(string(match[1]))
			fromOrigin = append(fromOrigin, bytes)
		}
	}
	return fromOrigin
}

func (n *node) kill()   { n.end(syscall.SIGKILL) }
func (n *node) stop()   { n.end(syscall.SIGTERM) }
func (n *node) resume() { n.site.must(n.process.Process.Signal(syscall.SIGCONT)) }
func (n *node) wipe()   { n.kill(); n.site.must(os.RemoveAll(n.data)) }

// pause returns once every thread has stopped. Until then the node could still answer.
func (n *node) pause() {
	n.site.must(n.process.Process.Signal(syscall.SIGSTOP))
	var err error = unix.EINTR
	for err == unix.EINTR { // WNOWAIT leaves an exit for Wait to collect.
		err = unix.Waitid(unix.P_PID, n.process.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
	n.site.must(err)
}

type status struct {
	Listen, Coordinator string
	Members, Leases     int
	Sent                int
	Warnings            []string
	Received            struct{ Origin, Site, Remote int }
	Files               []struct{ Held int }
	Counts              struct {
		Evicted int `json:"evicted_bytes"`
	}
}

func (n *node) status() (st status) {
	out, _ := n.site.command("status", "--data", n.data, "--json", "--timeout", "1s").Output()
	_ = json.Unmarshal(out, &st) // No answer is the zero status.
	return st
}

// add gives the node the release without the hub.
func (n *node) add() {
	s := n.site
	dir, err := os.MkdirTemp(s.dir, "add")
	s.must(err)
	for name, data := range s.files {
		s.must(os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	s.must(s.command("add", "--data", n.data, dir).Run())
}

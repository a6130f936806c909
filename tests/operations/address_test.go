//go:build linux

package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// isolated reports whether the test has a network and mounts of its own. If not, it runs the test again with them.
func isolated(t *testing.T) bool {
	const variable = "KETTLE_TEST_ISOLATED"
	if os.Getenv(variable) != "" {
		ip(t, "link set lo up")
		return true
	}
	if _, err := exec.LookPath("ip"); err != nil || os.Geteuid() != 0 {
		cluster.Missing(t, "root, and the ip command")
	}
	t.Parallel()
	again := exec.Command("/proc/self/exe", "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), variable+"=1")
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
	if output, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return false
}

func ip(t *testing.T, commands ...string) {
	t.Helper()
	for _, command := range commands {
		if output, err := exec.Command("ip", strings.Fields(command)...).CombinedOutput(); err != nil {
			t.Fatalf("ip %s: %v: %s", command, err, output)
		}
	}
}

// ownHosts replaces /etc/hosts, and returns a function that sets its text.
func (s *site) ownHosts() (set func(text string)) {
	path := filepath.Join(s.TempDir(), "hosts")
	set = func(text string) { s.check(os.WriteFile(path, []byte(text+"\n"), 0o644)) }
	set("")
	s.check(syscall.Mount(path, "/etc/hosts", "", syscall.MS_BIND, ""))
	return set
}

func (s *site) awaitAddress(n *node, want string) {
	s.Helper()
	s.await("the node is in its site as "+want, func() bool {
		view := n.status()
		return view.Listen == want && view.Quorum
	})
}

func TestEveryFormOfListenFollowsItsAddress(t *testing.T) {
	if !isolated(t) {
		return
	}
	ip(t, "link add net0 type veth peer name net1", "link set net0 up", "link set net1 up",
		"address add 10.9.0.1/32 dev lo", "address add 10.9.1.1/32 dev net0", "address add 10.9.2.1/32 dev lo",
		"address add 10.9.3.1/32 dev lo")
	s := newSite(t, 0, []string{"--dead-after", "2s"}, repo("org/model", shards, shardSize))
	setHosts := s.ownHosts()
	setHosts("10.9.3.1 gpu-3")
	seed := s.addNode()
	seed.listen = "10.9.0.1:7000"
	seed.start("--listen", "7000")
	byInterface, byNetwork, byName := s.addNode(), s.addNode(), s.addNode()
	byInterface.start("--listen", "net0")
	byNetwork.start("--listen", "10.9.2.0/24:7002")
	byName.start("--listen", "gpu-3:7003")
	s.awaitAddress(seed, "10.9.0.1:7000")
	s.awaitAddress(byInterface, "10.9.1.1:7400")
	s.awaitAddress(byNetwork, "10.9.2.1:7002")
	s.awaitAddress(byName, "10.9.3.1:7003")
	s.awaitWhole()

	s.link.SetLimit(1 << 20)
	finish := s.pullAll("org/model")
	move := func(n *node, want string, commands ...string) {
		s.await("the node has pieces", func() bool { return n.status().Received.Total() > 0 })
		old := n.status().Listen
		ip(t, commands...)
		s.awaitAddress(n, want)
		s.await("the site has forgotten "+old, func() bool {
			roster, _ := os.ReadFile(filepath.Join(seed.data(), "roster"))
			return strings.Contains(string(roster), "dead "+old)
		})
	}
	move(byInterface, "10.9.1.2:7400", "address delete 10.9.1.1/32 dev net0", "address add 10.9.1.2/32 dev net0")
	move(byNetwork, "10.9.2.2:7002", "address add 10.9.2.2/32 dev lo", "address delete 10.9.2.1/32 dev lo")
	setHosts("10.9.3.2 gpu-3")
	move(byName, "10.9.3.2:7003", "address delete 10.9.3.1/32 dev lo", "address add 10.9.3.2/32 dev lo")
	s.link.SetLimit(1 << 30)
	finish()
	s.awaitWhole()
	if sent := s.originBytes(); float64(sent) > 1.3*shards*shardSize {
		t.Errorf("the origin sent %d bytes", sent)
	}

	setHosts("127.0.1.1 gpu-3")
	s.contains(s.addNode().run(2, "serve", "--site", siteName, "--listen", "gpu-3", "--join", seed.listen, "--key-file", "key"),
		"127.0.1.1", "/etc/hosts")
}

func TestASiteOfOneFollowsItsAddress(t *testing.T) {
	if !isolated(t) {
		return
	}
	ip(t, "address add 10.9.0.1/32 dev lo")
	s := newSite(t, 0, nil, repo("org/model", 1, 1000))
	setHosts := s.ownHosts()
	setHosts("10.9.0.1 gpu-1")
	n := s.addNode()
	n.listen = "gpu-1:7400"
	n.start()
	s.awaitAddress(n, "10.9.0.1:7400")
	setHosts("10.9.0.2 gpu-1")
	ip(t, "address delete 10.9.0.1/32 dev lo", "address add 10.9.0.2/32 dev lo")
	s.awaitAddress(n, "10.9.0.2:7400")
	n.pull("org/model")()
}

func TestSeedNamesAreResolvedAgain(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := newSite(t, 1, nil)
	setHosts := s.ownHosts()
	setHosts("127.0.0.99 seed")
	seed, n, far := s.nodes[0], s.addNode(), s.addNode()
	host, port, _ := strings.Cut(seed.listen, ":")
	seed.listen = "seed:" + port // Later nodes are given this as their --join.
	n.start()
	s.nodes[0] = far
	far.start("--site", "oslo", "--remote", siteName+"=later:"+port)
	s.nodes[0] = seed
	warns := func(n *node, text string) bool { return strings.Contains(strings.Join(n.status().Warnings, ""), text) }
	s.await("the seed is not found", func() bool { return warns(n, "127.0.0.99") && warns(far, "none of its seeds' names") })

	setHosts(host + " seed later")
	s.await("the node has joined", func() bool { return n.status().Members == 2 })
	s.await("the other site answers", func() bool { return len(far.status().Warnings) == 0 })
}

func TestARosterStandsInForSeedsWhoseNamesDoNotResolve(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := newSite(t, 0, nil, repo("org/model", 1, 1<<20))
	setHosts := s.ownHosts()
	ip(t, "address add 10.9.0.1/32 dev lo", "address add 10.9.0.2/32 dev lo")
	seed, n := s.addNode(), s.addNode()
	seed.listen, n.listen = "10.9.0.1:7400", "10.9.0.2:7401"
	seed.start()
	n.start()
	s.awaitWhole()
	s.await("the roster is saved", func() bool { return len(state.ReadRoster(n.data(), siteName).Members) == 2 })
	n.stop()

	n.listen, seed.listen = "7401", "seed:7400" // With only a port, the node's own address depends on its seeds too.
	n.start()
	s.awaitAddress(n, "10.9.0.2:7401")
	n.pull("org/model")()

	setHosts("10.9.0.1 seed")
	s.await("the name is resolved", func() bool { return strings.Contains(n.daemon.output.String(), "[10.9.0.1:7400]") })
}

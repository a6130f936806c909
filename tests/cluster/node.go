package cluster

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/kettle-swarm/kettle/lab/serveargs"
)

// Node is a daemon.
type Node struct {
	User
	Data, Log string
	// Listen is its address for peers, and URL that of its endpoint.
	Listen, URL string

	args    []string
	process *exec.Cmd
}

// Serve starts a daemon that joins the cluster's first, and waits until it answers.
func (u User) Serve(flags ...string) *Node {
	c := u.c
	c.Helper()
	listen, endpoint := c.freeAddresses(u.Home)
	n := &Node{User: u, Data: filepath.Join(u.Home, "data"), Log: filepath.Join(u.Home, "log"), Listen: listen, URL: "http://" + endpoint}
	c.Nodes = append(c.Nodes, n)
	key := filepath.Join(u.Home, "key")
	c.Must(os.WriteFile(key, []byte(c.Key.Text()), 0o600))
	c.Must(os.Chown(key, u.UID, -1))
	n.args = append([]string{
		"serve", "--data", n.Data, "--site", Site, "--listen", listen, "--join", c.Nodes[0].Listen, "--key-file", key,
		"--hub", c.Hub.URL(Site), "--endpoint", endpoint, "--log-level", "debug",
	}, flags...)
	if slices.Contains(flags, "--namespace") {
		c.named.Store(true)
	}
	c.Cleanup(func() {
		if n.Kill(); c.Failed() {
			log, _ := os.ReadFile(n.Log)
			c.Logf("the log of %s:\n%s", listen, log)
		}
	})
	n.Boot()
	return n
}

// freeAddresses uses an IP of the node's own, and ports below those that the kernel hands out, so that nobody else takes them.
// It does not try them: a process that another test is starting would inherit the socket for a moment.
func (c *Cluster) freeAddresses(home string) (listen, endpoint string) {
	random := sha256.Sum256(fmt.Append(nil, home, len(c.Nodes)))
	ip, port := net.IPv4(127, random[0]|128, random[1], random[2]%254+1), 20000+4*int(random[3])
	return fmt.Sprintf("%s:%d", ip, port), fmt.Sprintf("%s:%d", ip, port+2)
}

// Boot starts the daemon, again after Kill.
func (n *Node) Boot() {
	n.Launch()
	n.c.Await("the daemon answers", func() bool { return n.Start("kettle", "status", "--data", n.Data)().Code == 0 })
}

// Launch is Boot, but does not wait.
func (n *Node) Launch() {
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	n.c.Must(err)
	defer func() { _ = log.Close() }()
	n.process = n.Command("kettle", serveargs.KeepLast(n.args)...)
	n.process.Stdout, n.process.Stderr = log, log
	n.c.Must(n.process.Start())
}

// Kill ends the daemon without warning.
func (n *Node) Kill() {
	_ = n.process.Process.Kill()
	_ = n.process.Wait()
}

// Stop ends the daemon as a service manager does, and waits until it has gone.
func (n *Node) Stop() {
	n.c.Must(n.process.Process.Signal(syscall.SIGTERM))
	n.c.Must(n.process.Wait())
}

// Signal sends the daemon a signal, such as SIGSTOP.
func (n *Node) Signal(signal os.Signal) { n.c.Must(n.process.Process.Signal(signal)) }

// Pause sends SIGSTOP, and waits until it has taken effect.
func (n *Node) Pause() {
	n.Signal(syscall.SIGSTOP)
	var err error = syscall.EINTR
	for errors.Is(err, syscall.EINTR) {
		_, err = syscall.Wait4(n.process.Process.Pid, nil, syscall.WUNTRACED, nil)
	}
	n.c.Must(err)
}

// PID returns the daemon's process ID.
func (n *Node) PID() int { return n.process.Process.Pid }

// Restart kills the daemon, and starts it again with more flags.
func (n *Node) Restart(flags ...string) {
	n.Kill()
	n.args = append(n.args, flags...)
	n.Boot()
}

// Status returns the daemon's status as JSON.
func (n *Node) Status() string {
	return n.Run(0, "kettle", "status", "--json", "--data", n.Data).Stdout
}

// Serve starts daemons as the test's own user, and waits until they are one site.
func (c *Cluster) Serve(count int) []*Node {
	for range count {
		c.Me().Serve()
	}
	c.Settle()
	return c.Nodes
}

// Settle is Gather. The first time in a fleet with a namespace, it also founds the site, as its operator would.
func (c *Cluster) Settle() {
	c.Helper()
	if c.Gather(); c.founded || !c.named.Load() {
		return
	}
	c.founded = true
	if n := c.Nodes[0]; n.needsFounding() {
		n.Run(0, "kettle", "init", "--data", n.Data)
	}
}

// Gather waits until every node counts all the others.
func (c *Cluster) Gather() {
	for _, n := range c.Nodes {
		c.Await("the site has formed", func() bool { return strings.Contains(n.Status(), fmt.Sprintf(`"members":%d,`, len(c.Nodes))) })
	}
}

// Remembers reports whether text is anywhere in the daemon's heap.
func (n *Node) Remembers(text string) bool {
	proc := fmt.Sprintf("/proc/%d/", n.process.Process.Pid)
	maps, err := os.ReadFile(proc + "maps")
	n.c.Must(err)
	memory, err := os.Open(proc + "mem")
	if err != nil {
		Missing(n.c.T, "the right to read a child's memory")
	}
	defer func() { _ = memory.Close() }()
	const largestHeap = 256 << 20 // Larger regions are the race detector's.
	for line := range strings.Lines(string(maps)) {
		var start, end int64
		if _, err := fmt.Sscanf(line, "%x-%x rw-p", &start, &end); err != nil || end-start > largestHeap {
			continue
		}
		region := make([]byte, end-start)
		if _, _ = memory.ReadAt(region, start); bytes.Contains(region, []byte(text)) {
			return true
		}
	}
	return false
}

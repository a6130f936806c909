//go:build linux

package operations

import (
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/cli/config"
)

func TestANodeIsNotReadyWhileAnotherProgramHasItsEndpoint(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := newSite(t, 0, nil)
	squatter, err := net.Listen("tcp", config.DefaultEndpoint)
	s.check(err)
	n := s.addNode()
	n.start("--endpoint", "", "--metrics", n.http)
	s.awaitAddress(n, n.listen)
	if ready, why := n.readiness(); ready || !strings.Contains(why, "another program") {
		t.Errorf("/readyz says %q", why)
	}
	s.contains(n.run(0, "status"), "another program has the endpoint's address")

	s.check(squatter.Close())
	s.awaitReady(n)
	s.get(config.DefaultEndpoint, "/healthz", http.StatusOK)
}

func TestTheEndpointsSocketCanComeFromSystemd(t *testing.T) {
	s := newSite(t, 0, nil)
	n := s.addNode()
	listener, err := net.Listen("tcp", n.http)
	s.check(err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	s.check(err)
	defer socket.Close()
	self, err := os.Executable()
	s.check(err)
	s.check(os.Symlink(self, n.dir+"/kettle"))
	activate := func(endpoint string) *process {
		cmd := n.command("-c", `PATH=. LISTEN_FDS=1 LISTEN_PID=$$ exec kettle "$@"`, "sh",
			"serve", "--site", siteName, "--listen", n.listen, "--key-file", "key", "--endpoint", endpoint)
		cmd.Path, cmd.ExtraFiles = "/bin/sh", []*os.File{socket}
		return s.launch(cmd)
	}
	s.contains(activate("127.0.0.1:9").expect(2), "systemctl edit kettle.socket")
	for _, endpoint := range []string{n.http, ""} {
		n.daemon = activate(endpoint)
		s.await("the daemon answers", func() bool { return n.status().Listen != "" })
		s.awaitReady(n)
		n.stop()
	}
}

func TestAReloadWithAnAddressThatCannotBeUsedChangesNothing(t *testing.T) {
	s := newSite(t, 0, nil)
	n := s.addNode()
	n.writeSettings(`listen = "` + n.listen + `"`)
	n.daemon = s.launch(n.command("serve", "--config", "kettle.toml", "--site", siteName, "--key-file", "key", "--endpoint", n.http))
	s.awaitAddress(n, n.listen)
	for _, wrong := range []string{"192.0.2.1:7400", n.http} {
		n.writeSettings(`listen = "` + wrong + `"`)
		n.reload("keeping the old ones")
		s.awaitAddress(n, n.listen)
	}
	n.stop()
}

func TestARenumberedNodeKeepsItsOtherPorts(t *testing.T) {
	if !isolated(t) {
		return
	}
	ip(t, "address add 10.9.0.1/32 dev lo")
	s := newSite(t, 0, nil)
	n := s.addNode()
	n.listen = "10.9.0.1:7400"
	n.daemon = s.launch(n.command("serve", "--site", siteName, "--listen", "10.9.0.0/24", "--key-file", "key", "--metrics", "10.9.0.1:7490"))
	s.awaitAddress(n, n.listen)
	ip(t, "address add 10.9.0.2/32 dev lo", "address delete 10.9.0.1/32 dev lo")
	s.awaitAddress(n, "10.9.0.2:7400")
	s.get(config.DefaultEndpoint, "/healthz", http.StatusOK)
}

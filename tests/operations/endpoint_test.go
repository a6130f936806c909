//go:build linux

package operations

import (
	"cmp"
	"errors"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/tests/web"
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

// activator returns a function that starts the node's daemon as systemd does, with a socket that listens on an address.
func (n *node) activator(address string) func(endpoint string) *process {
	s := n.site
	listener, err := net.Listen("tcp", address)
	s.check(err)
	socket, err := listener.(*net.TCPListener).File()
	s.check(errors.Join(err, listener.Close()))
	s.Cleanup(func() { socket.Close() })
	self, err := os.Executable()
	s.check(err)
	s.check(os.Symlink(self, n.dir+"/kettle"))
	return func(endpoint string) *process {
		cmd := n.command("-c", `PATH=. LISTEN_FDS=1 LISTEN_PID=$$ exec kettle "$@"`, "sh",
			"serve", "--site", siteName, "--listen", n.listen, "--key-file", "key", "--hub", s.hub.URL(siteName), "--endpoint", endpoint)
		cmd.Path, cmd.ExtraFiles = "/bin/sh", []*os.File{socket}
		n.daemon = s.launch(cmd)
		return n.daemon
	}
}

func (s *site) awaitEndpoint(address string) {
	s.Helper()
	s.await("the endpoint answers at "+address, func() bool {
		response, err := web.Client.Get("http://" + address + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func TestTheEndpointsSocketCanComeFromSystemd(t *testing.T) {
	s := newSite(t, 0, nil)
	n, elsewhere := s.addNode(), s.addNode().http
	activate := n.activator(n.http)
	for _, endpoint := range []string{n.http, "", elsewhere} {
		activate(endpoint)
		s.awaitEndpoint(n.http)
		s.awaitEndpoint(cmp.Or(endpoint, n.http))
		n.stop()
	}
}

func TestAnEndpointOnEveryAddressWorksBesideThePackagesSocket(t *testing.T) {
	if !isolated(t) {
		return
	}
	ip(t, "address add 10.9.0.1/32 dev lo")
	s := newSite(t, 0, nil)
	n := s.addNode()
	n.http = config.DefaultEndpoint
	squatter, err := net.Listen("tcp", "10.9.0.1:7480")
	s.check(err)
	n.activator(n.http)("0.0.0.0:7480")
	s.await("the taken address is named", func() bool { ready, why := n.readiness(); return !ready && strings.Contains(why, "10.9.0.1:7480") })
	s.check(squatter.Close())
	ip(t, "address add 10.9.0.2/32 dev lo")
	for _, address := range []string{n.http, "10.9.0.1:7480", "10.9.0.2:7480"} {
		s.awaitEndpoint(address)
	}
	n.stop()

	wide := s.addNode()
	s.contains(wide.activator("0.0.0.0:7481")("127.0.0.1:7481").expect(2), "systemctl edit kettle.socket")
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

//go:build linux

package operations

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

func (s *site) get(address, path string, code int) string {
	s.Helper()
	response, err := web.Client.Get("http://" + address + path)
	s.check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if s.check(err); response.StatusCode != code {
		s.Fatalf("%s: %s, want %d: %s", path, response.Status, code, body)
	}
	return string(body)
}

func TestMetricsAndHealth(t *testing.T) {
	s := newSite(t, 2, []string{"--namespace", "team"}, private(repo("org/secret", 1, 1000)))
	s.nodes[0].pull("org/secret")()
	s.nodes[1].pull("org/secret")()
	s.get(s.nodes[1].http, "/readyz", http.StatusOK)
	metrics := s.get(s.nodes[1].http, "/metrics", http.StatusOK)
	s.contains(metrics, "kettle_members 2\n", `kettle_received_bytes_total{source="site"} 1000`+"\n", "kettle_store_bytes 1000\n")
	if strings.Contains(metrics, "secret") {
		t.Error("the metrics name a release")
	}
	alerts, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	s.check(err)
	for _, name := range regexp.MustCompile(`kettle_\w+`).FindAllString(string(alerts), -1) {
		s.contains(metrics, "# TYPE "+name+" ")
	}

	// A node that cannot find its site is alive, and not ready.
	for _, n := range s.nodes {
		n.stop()
	}
	lost, spare := s.addNode(), s.addNode().http
	lost.start("--metrics", spare)
	s.get(spare, "/healthz", http.StatusOK)
	s.get(spare, "/readyz", http.StatusServiceUnavailable)
	s.contains(s.get(spare, "/metrics", http.StatusOK), "kettle_has_coordinator 0\n")
	s.get(spare, "/api/models/org/secret", http.StatusNotFound)
}

func TestTheMetricsPortIsClosedToPages(t *testing.T) {
	s := newSite(t, 0, nil)
	n, port := s.addNode(), s.addNode().http
	n.start("--metrics", port, "--endpoint-name", "node.example")
	for _, c := range []struct {
		host, origin string
		want         int
	}{
		{"rebound.example", "", http.StatusForbidden},
		{port, "http://page.example", http.StatusForbidden},
		{port, "", http.StatusOK},
		{"node.example", "", http.StatusOK},
	} {
		request, err := http.NewRequest(http.MethodGet, "http://"+port+"/metrics", nil)
		s.check(err)
		request.Host = c.host
		request.Header.Set("Origin", c.origin)
		response, err := web.Client.Do(request)
		s.check(err)
		if response.Body.Close(); response.StatusCode != c.want {
			t.Errorf("%+v: got %s", c, response.Status)
		}
	}
}

func TestDoctorAsksForBootstrapExpectInASiteThatHasOutgrownItsSeeds(t *testing.T) {
	s := newSite(t, 2, nil)
	s.contains(s.nodes[1].run(0, "doctor"), "warn  start", "set --bootstrap-expect to 2")
}

func TestDoctor(t *testing.T) {
	s := newSite(t, 2, []string{"--quota", "1MiB", "--bootstrap-expect", "2"})
	n := s.nodes[1]
	report := n.run(0, "doctor")
	if s.contains(report, "ok    key", "ok    ports", "ok    seeds", "ok    version", "ok    hub", "ok    disk"); strings.Contains(report, "warn") {
		t.Errorf("a healthy node has warnings:\n%s", report)
	}
	s.contains(n.run(1, "doctor", "--listen", n.listen, "--site", "oslo", "--key-file", "key", "--hub", "http://127.0.0.1:1"),
		"belongs to another site", "fail  hub")

	n.stop()
	s.check(os.Chmod(n.dir+"/key", 0o644))
	s.contains(n.run(1, "doctor"), "fail  daemon", "warn  key", "can be bound", "ok    seeds")
	s.contains(n.run(1, "doctor", "--listen", s.nodes[0].listen, "--site", siteName, "--key-file", "none", "--hub", s.hub.URL(siteName)),
		"fail  key", "fail  ports")
}

func TestDoctorNamesAStoppedMachineDuringAKeyRotation(t *testing.T) {
	s := newSite(t, 3, []string{"--restart-grace", "1s"})
	n, stopped := s.nodes[0], s.nodes[2]
	stopped.stop()
	key, err := os.ReadFile(n.dir + "/key")
	s.check(err)
	s.check(os.WriteFile(n.dir+"/key", []byte(string(key)+auth.NewKey().Text()+"\n"), 0o600))
	s.await("the roster says that it has left", func() bool { return len(state.ReadRoster(n.data(), siteName).Dead) > 0 })
	s.contains(n.run(0, "doctor"), "they need each step too: "+stopped.listen)
}

func TestAMistakeInAPullsFlagsIsAnEventToo(t *testing.T) {
	s := newSite(t, 0, nil)
	s.contains(s.addNode().run(2, "pull", "org/model", "--no-such-flag", "--json"), `"event":"error"`, `"exit":2`)
}

func TestDoctorFindsAPathThatDropsLargePackets(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil {
		cluster.Missing(t, "nft")
	}
	if !isolated(t) {
		return
	}
	ip(t, "link set lo mtu 9000")
	s := newSite(t, 3, nil)
	narrow := s.nodes[2].listen
	host, _, _ := strings.Cut(narrow, ":")
	rules := "add table ip test; add chain ip test port { type filter hook input priority 0; }; " +
		"add rule ip test port ip daddr " + host + " meta length > 1500 drop"
	if output, err := exec.Command("nft", rules).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	s.await("both others are known", func() bool { return len(state.ReadRoster(s.nodes[0].data(), siteName).Listed()) == 3 })
	s.contains(s.nodes[0].run(0, "doctor"), "1 of 2 reached", narrow+": small packets reach it and large ones do not")
}

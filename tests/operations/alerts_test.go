//go:build linux

package operations

import (
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestEachAlertFiresForItsFaultAndNoneForAHealthySite(t *testing.T) {
	t.Parallel()
	const folder = "../../deploy/prometheus/"
	rules, err := os.ReadFile(folder + "alerts.yml")
	cases, casesErr := os.ReadFile(folder + "alerts_test.yml")
	if err != nil || casesErr != nil {
		t.Fatal(err, casesErr)
	}
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		if !strings.Contains(string(cases), `alertname="`+alert[1]+`"`) {
			t.Errorf("no case makes %s fire", alert[1])
		}
	}
	if _, err := exec.LookPath("promtool"); err != nil {
		cluster.Missing(t, "promtool")
	}
	if output, err := exec.Command("promtool", "test", "rules", folder+"alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

// awaitMetrics waits until each pattern matches a line of a node's metrics.
func (n *node) awaitMetrics(patterns ...string) {
	n.site.Helper()
	for _, pattern := range patterns {
		line := regexp.MustCompile(`(?m)^kettle_` + pattern + `$`)
		n.site.await("the metrics have "+pattern, func() bool { return line.MatchString(n.site.get(n.http, "/metrics", http.StatusOK)) })
	}
}

func TestTheMetricsShowWhatUsersWaitFor(t *testing.T) {
	s := newSite(t, 1, []string{"--quota", "1MiB"}, repo("org/model", 2, 1000), repo("org/large", 1, 2<<20))
	n := s.nodes[0]
	n.awaitMetrics(`lookups_waiting 0`, `pulls_total{result="failed"} 0`, `origin_responses_total{code="429"} 0`)

	lift, err := s.hub.Inject(hub.Fault{Kind: hub.Outage})
	s.check(err)
	finish := n.pull("org/model")
	n.awaitMetrics(`lookups_waiting 1`, `lookup_longest_wait_seconds [1-9].*`, `origin_responses_total{code="none"} [1-9]\d*`, `ready 1`)
	lift()
	finish()
	n.awaitMetrics(`lookups_waiting 0`, `lookups_total{result="ok"} 1`, `origin_responses_total{code="200"} [1-9]\d*`,
		`pulls_waiting 0`, `pulls_total{result="ok"} 1`, `pull_seconds_count 1`)

	s.get(n.http, "/org/model/resolve/main/model-0.bin", http.StatusOK)
	n.awaitMetrics(`pulls_total{result="ok"} 2`, `pulls_total{result="abandoned"} 0`)
	n.run(3, "pull", "org/absent", "--to", "absent")
	n.run(6, "pull", "org/large", "--to", "large")
	n.awaitMetrics(`lookups_total{result="not_found"} 1`, `pulls_total{result="no_space"} 1`)
}

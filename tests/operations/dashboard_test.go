//go:build linux

package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/web"
)

// dashboardQueries returns the dashboard's queries with its variables filled in, each with the name of its panel.
func (s *site) dashboardQueries() map[string]string {
	text, err := os.ReadFile("../../deploy/grafana/kettle.json")
	s.check(err)
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	s.check(json.Unmarshal(text, &dashboard))
	queries := map[string]string{}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries[strings.NewReplacer("$site", siteName, "$__rate_interval", "1m").Replace(target.Expr)] = panel.Title
		}
	}
	if len(queries) == 0 {
		s.Fatal("the dashboard has no queries")
	}
	return queries
}

func TestTheDashboardAsksForMetricsThatExist(t *testing.T) {
	s := newSite(t, 1, nil)
	metrics := "\n" + s.get(s.nodes[0].http, "/metrics", http.StatusOK)
	selector := regexp.MustCompile(`(rate\()?(\w+)\{site=~"\w+",?([^}]*)\}`)
	for query, panel := range s.dashboardQueries() {
		matches := selector.FindAllStringSubmatch(query, -1)
		if len(matches) == 0 || len(matches) != strings.Count(query, "kettle_")+strings.Count(query, "process_") {
			t.Errorf("%s: a metric of %s is not limited to the chosen sites", panel, query)
		}
		for _, match := range matches {
			name, labels := match[2], match[3]
			sample := `\n` + name + `[ {]`
			if labels != "" {
				sample = `\n` + name + `\{` + regexp.QuoteMeta(labels)
			}
			if !regexp.MustCompile(sample).MatchString(metrics) {
				t.Errorf("%s: the daemon has no %s{%s}", panel, name, labels)
			}
			if isCounter := strings.Contains(metrics, "# TYPE "+name+" counter"); isCounter != (match[1] != "") {
				t.Errorf("%s: counters, and only counters, need rate(); check %s", panel, name)
			}
		}
	}
}

// This test is optional even in CI, since the one above covers what a change to the daemon can break.
func TestPrometheusAnswersEveryQueryOfTheDashboard(t *testing.T) {
	program, err := exec.LookPath("prometheus")
	if err != nil {
		t.Skip("this test needs prometheus")
	}
	s := newSite(t, 2, nil, repo("org/model", 1, 1<<20))
	s.pullAll("org/model")()
	dir, address := t.TempDir(), s.addNode().http
	settings := fmt.Sprintf(`scrape_configs:
- job_name: kettle
  scrape_interval: 1s
  static_configs: [{targets: [%q, %q], labels: {site: %s}}]
`, s.nodes[0].http, s.nodes[1].http, siteName)
	s.check(os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(settings), 0o644))
	s.launch(exec.Command(program, "--config.file", filepath.Join(dir, "prometheus.yml"),
		"--storage.tsdb.path", filepath.Join(dir, "data"), "--web.listen-address", address))
	for query, panel := range s.dashboardQueries() {
		s.await(panel+" has data for "+query, func() bool {
			response, err := web.Client.Get("http://" + address + "/api/v1/query?query=" + url.QueryEscape(query))
			if err != nil {
				return false
			}
			defer response.Body.Close()
			var answer struct {
				Error string
				Data  struct{ Result []any }
			}
			if json.NewDecoder(response.Body).Decode(&answer) == nil && answer.Error != "" {
				t.Fatalf("%s: %s: %s", panel, query, answer.Error)
			}
			return len(answer.Data.Result) > 0
		})
	}
}

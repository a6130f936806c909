package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheVersionIsTheNewestInTheChangelog(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	if newest := regexp.MustCompile(`(?m)^## ([0-9.]+)`).FindSubmatch(changelog); newest == nil || string(newest[1]) != latestRelease {
		t.Errorf("the program says %s, and the changelog %q", latestRelease, newest)
	}
	chart, err := os.ReadFile("../../deploy/helm/kettle/Chart.yaml")
	if !strings.Contains(string(chart), "\nversion: "+latestRelease+"\nappVersion: "+latestRelease+"\n") {
		t.Errorf("the chart has another version than %s (%v)", latestRelease, err)
	}
}

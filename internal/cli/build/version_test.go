package build

import (
	"os"
	"regexp"
	"runtime/debug"
	"strings"
	"testing"
)

func TestTheVersionIsTheNewestInTheChangelog(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	if newest := regexp.MustCompile(`(?m)^## ([0-9.]+)`).FindSubmatch(changelog); newest == nil || string(newest[1]) != release {
		t.Errorf("the program says %s, and the changelog %q", release, newest)
	}
	chart, err := os.ReadFile("../../../deploy/helm/kettle/Chart.yaml")
	if !strings.Contains(string(chart), "\nversion: "+release+"\nappVersion: "+release+"\n") {
		t.Errorf("the chart has another version than %s (%v)", release, err)
	}
	python, err := os.ReadFile("../../../python/pyproject.toml")
	if !strings.Contains(string(python), "\nversion = \""+release+"\"\n") {
		t.Errorf("the Python package has another version than %s (%v)", release, err)
	}
}

func TestABuildKnowsItsCommitUnlessATagNamedIt(t *testing.T) {
	for want, info := range map[string]debug.BuildInfo{
		"0123abc":      {Settings: []debug.BuildSetting{{Key: "vcs.revision", Value: "0123abc"}}},
		"0123456789ab": {Main: debug.Module{Version: "v0.0.0-20270108213000-0123456789ab"}},
		"":             {Main: debug.Module{Version: "v0.2.0"}},
	} {
		if got := commitOf(&info); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

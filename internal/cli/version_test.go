package cli

import (
	"os"
	"regexp"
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
}

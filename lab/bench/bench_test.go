package bench

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/scenario"
)

const root = "../.."

func TestDocumentShowsTheData(t *testing.T) {
	files, err := Publish(root)
	if err != nil {
		t.Fatal(err)
	}
	for path, want := range files {
		if got, _ := os.ReadFile(path); string(got) != want {
			t.Errorf("%s is out of date: run `kettle-lab bench publish`", path)
		}
	}
}

func TestEveryRowCanBeRun(t *testing.T) {
	suite, err := LoadSuite(filepath.Join(root, SuiteFile))
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range suite {
		if _, err := scenario.Load(filepath.Join(root, "scenarios", row.Scenario+".toml"), row.Set...); err != nil {
			t.Errorf("%s: %v", row.Name, err)
		}
	}
}

func TestOneBadRunDecidesTheVerdict(t *testing.T) {
	row := Row{Wait: 1.1, Origin: 1.02}
	good := Run{Commit: "abc", OK: 1, OverFloor: 1.1, Origin: 1.02}
	for name, test := range map[string]struct {
		spoil func(*Run)
		want  string
	}{
		"nothing":    {func(*Run) {}, "met"},
		"slow":       {func(r *Run) { r.OverFloor = 1.101 }, "**missed** 1 of 3"},
		"wasteful":   {func(r *Run) { r.Origin = 1.021 }, "**missed** 1 of 3"},
		"broken":     {func(r *Run) { r.OK = 0 }, "**failed** 1 of 3"},
		"unfinished": {func(r *Run) { r.Unfinished = 1 }, "**failed** 1 of 3"},
	} {
		runs := []Run{good, good, good}
		test.spoil(&runs[1])
		if got := judge(row, runs); !strings.HasPrefix(got, test.want) {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestRunsAreReadAsWritten(t *testing.T) {
	run := Run{Batch: "a, b", Row: "row", Subject: Kettle, Commit: "0123456", Seed: "7"}
	_, numbers := run.columns()
	for i, number := range numbers {
		*number = float64(i) + 0.125
	}
	var text strings.Builder
	path := filepath.Join(t.TempDir(), "runs.csv")
	if err := run.Write(&text); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(Header+"\n"+text.String()), 0o644); err != nil {
		t.Fatal(err)
	}
	if got, err := LoadRuns(path); !slices.Equal(got, []Run{run}) {
		t.Errorf("got %v (%v), want %v", got, err, run)
	}
}

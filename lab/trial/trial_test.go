package trial

import (
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/lab/network"
)

// pass runs trials side by side, and fails for each that breaks a promise.
func pass(t *testing.T, trials []Trial) {
	switch {
	case testing.Short():
		t.Skip("trials start real nodes")
	case !network.Privileged() && os.Getenv("CI") == "true":
		t.Fatal("this test needs root")
	case !network.Privileged():
		t.Skip("this test needs root")
	}
	// Not t.TempDir: other users must enter it, and a failure's record must outlast the test.
	dir, err := os.MkdirTemp("", "kettle-trials-")
	if err != nil {
		t.Fatal(err)
	}
	kettle, err := Install(t.Context(), "", dir)
	if err != nil {
		t.Fatal(err)
	}
	bench := Bench{Kettle: kettle, Out: dir, Parallel: PerCore * runtime.NumCPU(), Log: t.Output()}
	found := bench.Search(t.Context(), func(int) (next Trial, more bool) {
		if more = len(trials) > 0; more {
			next, trials = trials[0], trials[1:]
		}
		return next, more
	})
	for _, f := range found {
		t.Errorf("%v\nsee %s", f.Failure, f.Folder)
	}
	if !t.Failed() {
		os.RemoveAll(dir)
	}
}

// The seeds are short ones that between them have faults, and private and published releases. The files in testdata are
// cases that once failed.
func TestAFewTrialsKeepEveryPromise(t *testing.T) {
	var trials []Trial
	for _, seed := range []uint64{1217, 3608, 4633} {
		trials = append(trials, Draw(seed))
	}
	paths, _ := filepath.Glob("testdata/*.toml")
	for _, path := range paths {
		kept, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		trials = append(trials, kept)
	}
	pass(t, trials)
}

func TestASavedTrialIsTheSameTrial(t *testing.T) {
	first, second := filepath.Join(t.TempDir(), "1"), filepath.Join(t.TempDir(), "2")
	for seed := range uint64(50) {
		if !reflect.DeepEqual(Draw(seed), Draw(seed)) {
			t.Fatalf("seed %d gives two trials", seed)
		}
		_ = Draw(seed).Save(first)
		loaded, err := Load(first)
		_ = loaded.Save(second)
		before, _ := os.ReadFile(first)
		after, _ := os.ReadFile(second)
		if err != nil || len(loaded.Steps) != len(Draw(seed).Steps) || string(before) != string(after) {
			t.Fatalf("seed %d changes when it is saved (%v)", seed, err)
		}
	}
}

func TestEveryVerbIsDrawn(t *testing.T) {
	drawn := map[string]bool{}
	for seed := range uint64(200) {
		for _, s := range Draw(seed).Steps {
			drawn[s.Do] = true
		}
	}
	for do := range verbs {
		if !drawn[do] {
			t.Errorf("200 seeds never draw %q", do)
		}
	}
}

func TestShrinkingKeepsOnlyTheStepsThatMatter(t *testing.T) {
	long := Draw(1)
	long.Steps = slices.Insert(slices.Insert(long.Steps, 9, Step{Do: "effect"}), 2, Step{Do: "cause"})
	has := func(t Trial, do string) bool {
		return slices.ContainsFunc(t.Steps, func(s Step) bool { return s.Do == do })
	}
	short := shrink(long, func(candidates []Trial) (Trial, bool) {
		for _, c := range candidates {
			if has(c, "cause") && has(c, "effect") {
				return c, true
			}
		}
		return Trial{}, false
	})
	if len(short.Steps) != 2 {
		t.Errorf("it kept %+v", short.Steps)
	}
}

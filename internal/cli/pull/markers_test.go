package pull_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
)

// order is an observer that keeps the paths as they are placed.
type order struct {
	notes
	paths []string
	// placed, if set, is called after each.
	placed func(path string)
}

func (o *order) Placed(f pull.File) {
	o.Lock()
	defer o.Unlock()
	if o.paths = append(o.paths, f.Path); o.placed != nil {
		o.placed(f.Path)
	}
}

func checkpoint(weights string) map[string]string {
	return map[string]string{"_SUCCESS": "", "part-0": "", "weights": weights}
}

func TestEmptyFilesArePlacedLast(t *testing.T) {
	for name, request := range map[string]pull.Request{"folder": {To: t.TempDir()}, "cache": {Cache: t.TempDir()}} {
		request.Target = repo
		o := new(order)
		if _, err := run(t, pull.New(request, o), &localtest.Node{Commit: commit, Files: checkpoint("one")}); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(o.paths, []string{"weights", "part-0", "_SUCCESS"}) {
			t.Errorf("the %s gets %q", name, o.paths)
		}
	}
}

func TestAPullThatFailsPlacesNoMarker(t *testing.T) {
	to := t.TempDir()
	node := &localtest.Node{Commit: commit, Files: checkpoint("one"), OnSealed: func(_ context.Context, e source.Entry, _ string) error {
		if e.Path == "weights" {
			return os.ErrPermission
		}
		return nil
	}}
	if _, err := run(t, pull.New(pull.Request{Target: repo, To: to}, new(notes)), node); err == nil {
		t.Fatal("the pull succeeds")
	}
	wantFiles(t, to, map[string]string{})
}

func TestAnEarlierRevisionsMarkerGoesWhileTheFolderChanges(t *testing.T) {
	to := t.TempDir()
	var marked []bool
	for _, version := range []string{"1", "2", "2"} {
		o := &order{placed: func(path string) {
			if _, err := os.Lstat(filepath.Join(to, "_SUCCESS")); path == "weights" {
				marked = append(marked, err == nil)
			}
		}}
		node := &localtest.Node{Commit: strings.Repeat(version, 40), Files: checkpoint(version)}
		if _, err := run(t, pull.New(pull.Request{Target: repo, To: to}, o), node); err != nil {
			t.Fatal(err)
		}
		wantFiles(t, to, checkpoint(version))
	}
	if !slices.Equal(marked, []bool{false, false, true}) {
		t.Errorf("the marker is there during a first pull, a change and a repeat: %v", marked)
	}
}

func TestASubfolderThatDoesNotChangeKeepsItsMarker(t *testing.T) {
	to := t.TempDir()
	files := map[string]string{"_SUCCESS": "", "step-1/_SUCCESS": "", "step-1/weights": "one"}
	if _, err := run(t, pull.New(pull.Request{Target: repo, To: to}, new(notes)), &localtest.Node{Commit: commit, Files: files}); err != nil {
		t.Fatal(err)
	}
	files["step-2/_SUCCESS"], files["step-2/weights"] = "", "two"
	o := &order{placed: func(path string) {
		_, inner := os.Lstat(filepath.Join(to, "step-1", "_SUCCESS"))
		if _, outer := os.Lstat(filepath.Join(to, "_SUCCESS")); inner != nil || path == "step-2/weights" && outer == nil {
			t.Errorf("after %s, the first step's marker gives %v, and the whole folder's %v", path, inner, outer)
		}
	}}
	if _, err := run(t, pull.New(pull.Request{Target: repo, To: to}, o), &localtest.Node{Commit: strings.Repeat("2", 40), Files: files}); err != nil {
		t.Fatal(err)
	}
	wantFiles(t, to, files)
}

func TestAMarkerIsPlacedOnlyAfterThePruning(t *testing.T) {
	to := t.TempDir()
	first := checkpoint("one")
	first["part-1"] = "rows that the next revision drops"
	if _, err := run(t, pull.New(pull.Request{Target: repo, To: to}, new(notes)), &localtest.Node{Commit: commit, Files: first}); err != nil {
		t.Fatal(err)
	}
	o := &order{placed: func(path string) {
		if _, err := os.Lstat(filepath.Join(to, "part-1")); path == "_SUCCESS" && err == nil {
			t.Error("the marker is placed beside a part of the earlier revision")
		}
	}}
	node := &localtest.Node{Commit: strings.Repeat("2", 40), Files: checkpoint("two")}
	if _, err := run(t, pull.New(pull.Request{Target: repo, To: to, Prune: true}, o), node); err != nil {
		t.Fatal(err)
	}
	wantFiles(t, to, checkpoint("two"))
}

func TestAnEarlierMarkerThatIsNotPulledIsAwayWhileTheFolderIsAMix(t *testing.T) {
	for name, c := range map[string]struct {
		later   map[string]string
		request pull.Request
		stays   bool
	}{
		"a filter leaves it out": {checkpoint("2"), pull.Request{Filter: source.Filter{Include: []string{"weights"}}}, true},
		"the revision lacks it":  {map[string]string{"weights": "2"}, pull.Request{}, true},
		"another replaces it":    {map[string]string{"weights": "2", "step-2.done": ""}, pull.Request{Prune: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c.request.Target, c.request.To = repo, t.TempDir()
			marked := func() bool { _, err := os.Lstat(filepath.Join(c.request.To, "_SUCCESS")); return err == nil }
			first := pull.New(pull.Request{Target: repo, To: c.request.To}, new(notes))
			if _, err := run(t, first, &localtest.Node{Commit: commit, Files: checkpoint("1")}); err != nil {
				t.Fatal(err)
			}
			o := &order{placed: func(path string) {
				if marked() {
					t.Errorf("the marker is there as %s changes", path)
				}
			}}
			if _, err := run(t, pull.New(c.request, o), &localtest.Node{Commit: strings.Repeat("2", 40), Files: c.later}); err != nil {
				t.Fatal(err)
			}
			if marked() != c.stays {
				t.Errorf("afterwards, that the marker is there is %v", marked())
			}
		})
	}
}

func TestAPullThatAnotherOvertakesLeavesAMarkerOnlyBesideAWholeRevision(t *testing.T) {
	for name, c := range map[string]struct {
		slow   map[string]string
		marked bool
	}{
		"it puts a file back":        {map[string]string{"_SUCCESS": "", "a": "a1", "b": "b1"}, false},
		"it has no marker":           {map[string]string{"a": "a1", "b": "b1"}, false},
		"its last file is unchanged": {map[string]string{"_SUCCESS": "", "a": "a1", "b": "b2"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			to, overtaken := t.TempDir(), false
			marked := func() bool { _, err := os.Lstat(filepath.Join(to, "_SUCCESS")); return err == nil }
			later := &localtest.Node{Commit: strings.Repeat("2", 40), Files: map[string]string{"_SUCCESS": "", "a": "a2", "b": "b2"}}
			slow, firstPlaced := &localtest.Node{Commit: strings.Repeat("1", 40), Files: c.slow}, make(chan struct{})
			slow.OnSealed = func(_ context.Context, e source.Entry, _ string) (err error) {
				if e.Path == "b" {
					<-firstPlaced
					_, err = run(t, pull.New(pull.Request{Target: repo, To: to}, new(notes)), later)
					overtaken = err == nil && marked()
				}
				return err
			}
			o := &order{placed: func(path string) {
				if path == "a" {
					close(firstPlaced)
				} else if path == "b" && marked() != c.marked {
					t.Errorf("as the last file is placed, that the marker is there is %v", marked())
				}
			}}
			if _, err := run(t, pull.New(pull.Request{Target: repo, To: to}, o), slow); err == nil || !overtaken || marked() != c.marked {
				t.Errorf("the slow pull ends with %v; overtaken: %v; marked: %v", err, overtaken, marked())
			}
		})
	}
}

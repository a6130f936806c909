package pull_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestABranchIsNotDeniedHoweverOftenItIsSquashed(t *testing.T) {
	for _, squashes := range []int{2, 99} {
		left := squashes
		node := &localtest.Node{Commit: commit, Files: map[string]string{"a": "1"}}
		node.OnSealed = func(context.Context, source.Entry, string) error {
			if left--; left < 0 {
				return nil
			}
			return errcode.New(errcode.Changed, "the file has gone")
		}
		node.OnResolve = func(_ context.Context, target source.Target, _ string, _ func(string)) error {
			if target.NamesCommit() {
				return errcode.New(errcode.RevisionNotFound, "no such revision")
			}
			return nil
		}
		_, err := run(t, pull.New(pull.Request{Target: repo, To: t.TempDir()}, new(notes)), node)
		if squashes == 2 && err != nil || squashes == 99 && !errcode.Is(err, errcode.Changed) {
			t.Errorf("after %d squashes: %v", squashes, err)
		}
	}
}

func TestAPullThatStartsOverTakesBackItsOwnFiles(t *testing.T) {
	to := t.TempDir()
	_, err := run(t, pull.New(pull.Request{Target: repo, To: to}, new(notes)),
		&localtest.Node{Commit: commit, Files: map[string]string{"earlier": "0"}})
	must(t, err)
	p := pull.New(pull.Request{Target: repo, To: to}, new(notes))
	runUntil(t, p, &localtest.Node{Commit: commit, Files: map[string]string{"adapter": "1", "earlier": "0", "weights": "2"}}, "weights")
	if _, err := os.Stat(filepath.Join(to, "adapter")); err != nil {
		t.Fatal(err)
	}
	squashed := &localtest.Node{Commit: nextCommit, Files: map[string]string{"weights": "3"}}
	squashed.OnResolve = func(_ context.Context, target source.Target, _ string, _ func(string)) error {
		if target.Revision == commit {
			return errcode.New(errcode.RevisionNotFound, "no such revision")
		}
		return nil
	}
	_, err = run(t, p, squashed)
	must(t, err)
	for name, stays := range map[string]bool{"adapter": false, "earlier": true, "weights": true} {
		if _, err := os.Stat(filepath.Join(to, name)); (err == nil) != stays {
			t.Errorf("%s should stay is %t, and: %v", name, stays, err)
		}
	}
}

func TestAPullThatStartsOverLeavesTheFilesThatWereThere(t *testing.T) {
	to, heard := t.TempDir(), new(notes)
	must(t, os.WriteFile(filepath.Join(to, "right"), []byte("1"), 0o444)) // It is replaced all the same, for its mode.
	must(t, os.WriteFile(filepath.Join(to, "other"), []byte("mine"), 0o644))
	p := pull.New(pull.Request{Target: repo, To: to}, heard)
	runUntil(t, p, &localtest.Node{Commit: commit, Files: map[string]string{"added": "0", "other": "2", "right": "1", "weights": "2"}}, "weights")
	squashed := &localtest.Node{Commit: nextCommit, Files: map[string]string{"config": "3", "weights": "3"}}
	squashed.OnResolve = func(_ context.Context, target source.Target, _ string, _ func(string)) error {
		if target.Revision == commit {
			return errcode.New(errcode.RevisionNotFound, "no such revision")
		}
		return nil
	}
	_, err := run(t, p, squashed)
	must(t, err)
	wantFiles(t, to, map[string]string{"config": "3", "other": "2", "right": "1", "weights": "3"})
	if !strings.Contains(heard.text, `started over: "added"`) {
		t.Errorf("the removed file is not named: %s", heard.text)
	}
}

func TestAPullByIdentifierGoesOnWithAnotherListingOfIt(t *testing.T) {
	hasher := manifest.NewHasher()
	hasher.Write([]byte("weights"))
	to := t.TempDir()
	p := pull.New(pull.Request{Target: source.Target{ID: hasher.File().ID()}, To: to}, new(notes))
	runUntil(t, p, &localtest.Node{Files: map[string]string{"first": "weights"}}, "first")
	_, err := run(t, p, &localtest.Node{Files: map[string]string{"second": "weights"}})
	must(t, err)
	wantFiles(t, to, map[string]string{"second": "weights"})
}

func TestAPullInAJobNeverGetsAnotherCommit(t *testing.T) {
	node := &localtest.Node{Commit: nextCommit, Files: files}
	node.OnResolve = func(_ context.Context, target source.Target, _ string, _ func(string)) error {
		if target.Revision == commit {
			return errcode.New(errcode.RevisionNotFound, "no such revision")
		}
		return nil
	}
	result, err := run(t, pull.New(pull.Request{Target: repo, Commit: commit, To: t.TempDir()}, new(notes)), node)
	if !errcode.Is(err, errcode.Changed) {
		t.Errorf("got commit %q, and %v", result.Commit, err)
	}
}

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
	"github.com/kettle-swarm/kettle/internal/source"
)

// placements is an observer that passes on each placed file.
type placements struct {
	notes
	placed chan pull.File
}

func (p *placements) Placed(f pull.File) { p.placed <- f }

// pullMeanwhile pulls two files, and calls act with the path of the first before the second arrives.
func pullMeanwhile(t *testing.T, request pull.Request, act func(path string) error) error {
	observer := &placements{placed: make(chan pull.File, 2)}
	node := &localtest.Node{Commit: commit, Files: map[string]string{"a": "first", "b": "second"}}
	node.OnSealed = func(_ context.Context, e source.Entry, _ string) error {
		if e.Path == "b" {
			<-observer.placed
			if request.To == "" {
				return act(filepath.Join(request.Cache, "models--org--model", "snapshots", commit, "a"))
			}
			return act(filepath.Join(request.To, "a"))
		}
		return nil
	}
	_, err := run(t, pull.New(request, observer), node)
	return err
}

func replaceWith(text string) func(string) error {
	return func(path string) error {
		path, err := filepath.EvalSymlinks(path)
		if err == nil {
			err = os.WriteFile(path+".new", []byte(text), 0o644)
		}
		if err == nil {
			err = os.Rename(path+".new", path)
		}
		return err
	}
}

func TestAPullFailsIfAFileThatItPlacedHasChanged(t *testing.T) {
	for name, act := range map[string]func(string) error{
		"removed":  os.Remove,
		"edited":   func(path string) error { return os.WriteFile(path, []byte("other"), 0) },
		"replaced": replaceWith("other"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cache := t.TempDir()
			for _, request := range []pull.Request{{Target: repo, To: t.TempDir()}, {Target: repo, Cache: cache}} {
				if err := pullMeanwhile(t, request, act); !errcode.Is(err, errcode.Changed) || !strings.Contains(err.Error(), `"a"`) {
					t.Errorf("got %v", err)
				}
			}
			if refs, _ := filepath.Glob(filepath.Join(cache, "*", "refs", "*")); refs != nil {
				t.Errorf("the spoilt snapshot has the refs %v", refs)
			}
		})
	}
}

func TestAnotherPullOfTheSameRevisionFailsNoPull(t *testing.T) {
	for _, request := range []pull.Request{{Target: repo, To: t.TempDir()}, {Target: repo, Cache: t.TempDir()}} {
		if err := pullMeanwhile(t, request, replaceWith("first")); err != nil {
			t.Error(err)
		}
	}
}

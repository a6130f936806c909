package pull_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

var earlier, later = strings.Repeat("e", 40), strings.Repeat("1", 40)

func nodeAt(commit string) *localtest.Node {
	return &localtest.Node{Commit: commit, Files: map[string]string{"weights": commit}}
}

// pullInto pulls with --prune, and returns the snapshot. It calls meanwhile between the lookup and the delivery.
func pullInto(t *testing.T, cache string, n *localtest.Node, meanwhile func()) string {
	n.OnSealed = func(context.Context, source.Entry, string) error {
		meanwhile()
		return nil
	}
	data := t.TempDir()
	defer n.Serve(t, data)()
	r, err := pull.New(pull.Request{Target: repo, Cache: cache, Prune: true}, new(notes)).Run(t.Context(), local.Client{Data: data})
	if err != nil {
		t.Error(err)
	}
	return r.Path
}

func wantLater(t *testing.T, cache, snapshot string) {
	t.Helper()
	if ref, err := os.ReadFile(filepath.Join(cache, "models--org--model", "refs", "main")); string(ref) != later {
		t.Errorf("main is %s (%v)", ref, err)
	}
	wantFiles(t, snapshot, map[string]string{"weights": later})
}

func TestASlowPullDoesNotTakeTheCacheBack(t *testing.T) {
	t.Parallel()
	cache, slow, snapshot := t.TempDir(), nodeAt(earlier), ""
	moved := make(chan struct{})
	slow.OnResolve = func(context.Context, source.Target, string, func(string)) error {
		select {
		case <-moved:
			slow.Commit = later
		default:
		}
		return nil
	}
	pullInto(t, cache, slow, func() {
		snapshot = pullInto(t, cache, nodeAt(later), func() {})
		close(moved)
	})
	wantLater(t, cache, snapshot)
}

func TestARememberedCommitDoesNotTakeTheCacheBack(t *testing.T) {
	t.Parallel()
	cache, remembering := t.TempDir(), nodeAt(earlier)
	remembering.Remembered = true
	snapshot := pullInto(t, cache, nodeAt(later), func() {})
	data := t.TempDir()
	defer remembering.Serve(t, data)()
	_, err := pull.New(pull.Request{Target: repo, Cache: cache, Prune: true}, new(notes)).Run(t.Context(), local.Client{Data: data})
	if !errcode.Is(err, errcode.Unavailable) {
		t.Errorf("although only the ref's date orders the commits, the pull ended with %v", err)
	}
	wantFiles(t, filepath.Join(filepath.Dir(snapshot), earlier), remembering.Files)
	wantLater(t, cache, snapshot)
}

func TestTheLaterCommitWinsAlsoIfTheEarlierPullEndsMeanwhile(t *testing.T) {
	t.Parallel()
	cache := t.TempDir()
	wantLater(t, cache, pullInto(t, cache, nodeAt(later), func() { pullInto(t, cache, nodeAt(earlier), func() {}) }))
}

func TestASlowPullDoesNotUndoARollback(t *testing.T) {
	t.Parallel()
	cache, slow := t.TempDir(), nodeAt(earlier)
	snapshot := pullInto(t, cache, nodeAt(later), func() {})
	longAgo := time.Now().Add(-time.Hour)
	if err := os.Chtimes(filepath.Join(cache, "models--org--model", "refs", "main"), longAgo, longAgo); err != nil {
		t.Fatal(err)
	}
	pullInto(t, cache, slow, func() {
		pullInto(t, cache, nodeAt(later), func() {})
		slow.Commit = later
	})
	wantLater(t, cache, snapshot)
}

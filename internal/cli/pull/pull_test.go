package pull_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/scan"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

var (
	repo   = source.Target{Repo: "org/model", Revision: "main"}
	commit = strings.Repeat("c0", 20)
	files  = map[string]string{"a": "first", "empty": "", "sub/b": "second"}
)

// notes is an observer that keeps only the notes.
type notes struct {
	sync.Mutex
	text string
}

func (n *notes) Note(text string) {
	n.Lock()
	defer n.Unlock()
	n.text += text + "\n"
}
func (*notes) Waiting(string)       {}
func (*notes) Planned(pull.Plan)    {}
func (*notes) Progress(status.File) {}
func (*notes) Placed(pull.File)     {}

func run(t *testing.T, p *pull.Pull, n *localtest.Node) (pull.Result, error) {
	data := t.TempDir()
	defer n.Serve(t, data)()
	return p.Run(t.Context(), local.Client{Data: data})
}

// runUntil runs a pull through a node that stops before it reports path.
func runUntil(t *testing.T, p *pull.Pull, n *localtest.Node, path string) {
	t.Helper()
	data, reached := t.TempDir(), make(chan struct{})
	n.OnSealed = func(ctx context.Context, e source.Entry, _ string) error {
		if e.Path == path {
			close(reached)
			<-ctx.Done()
		}
		return ctx.Err()
	}
	stop := n.Serve(t, data)
	go func() {
		<-reached
		stop()
	}()
	if _, err := p.Run(t.Context(), local.Client{Data: data}); !errors.Is(err, local.ErrUnreachable) {
		t.Fatalf("got %v from a node that stopped", err)
	}
}

func wantFiles(t *testing.T, dir string, want map[string]string) {
	t.Helper()
	got := map[string]string{}
	fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			content, _ := os.ReadFile(filepath.Join(dir, path))
			got[path] = string(content)
		}
		return nil
	})
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestIdentifierIsThatOfWhatWasPulled(t *testing.T) {
	to := t.TempDir()
	p := pull.New(pull.Request{Target: repo, To: to, Filter: source.Filter{Exclude: []string{"a"}}}, new(notes))
	r, err := run(t, p, &localtest.Node{Commit: commit, Files: files})
	if err != nil {
		t.Fatal(err)
	}
	wantFiles(t, to, map[string]string{"empty": "", "sub/b": "second"})
	release, err := scan.Release(t.Context(), to, scan.Options{})
	if want := (pull.Result{Path: to, Commit: commit, ID: release.ID(), Verified: true}); err != nil || r != want {
		t.Errorf("got %v, want %v (%v)", r, want, err)
	}
}

func TestCacheGetsTreeFirstAndRefLast(t *testing.T) {
	t.Setenv("HF_HUB_CACHE", t.TempDir())
	dir := filepath.Join(os.Getenv("HF_HUB_CACHE"), "models--org--model")
	blob := fmt.Sprintf("%x", sha256.Sum256([]byte("second")))
	tree := `{"files":{"sub/b":{"size":6,"blob_id":"pointer","lfs_sha256":"` + blob + `","lfs_size":6}},"format_version":1}`
	node := func() *localtest.Node {
		return &localtest.Node{Commit: commit, Files: map[string]string{"sub/b": "second"}}
	}
	p := pull.New(pull.Request{Target: repo}, new(notes))
	runUntil(t, p, node(), "sub/b")
	wantFiles(t, dir, map[string]string{"trees/" + commit + ".json": tree})

	r, err := run(t, p, node())
	if err != nil || r.Path != filepath.Join(dir, "snapshots", commit) {
		t.Fatal(r, err)
	}
	wantFiles(t, dir, map[string]string{
		"trees/" + commit + ".json":      tree,
		"blobs/" + blob:                  "second",
		"snapshots/" + commit + "/sub/b": "second",
		"refs/main":                      commit,
	})
	if link, _ := os.Readlink(filepath.Join(r.Path, "sub/b")); link != "../../../blobs/"+blob {
		t.Errorf("the link is %q", link)
	}
}

func TestCommitStaysPinnedAcrossARestart(t *testing.T) {
	to := t.TempDir()
	p := pull.New(pull.Request{Target: repo, To: to, Token: "secret"}, new(notes))
	runUntil(t, p, &localtest.Node{Commit: commit, Files: files}, "sub/b")
	_, err := run(t, p, &localtest.Node{
		Commit: commit, Files: files,
		OnResolve: func(_ context.Context, target source.Target, token string, _ func(string)) error {
			if target.Revision != commit || token != "secret" {
				t.Errorf("asked again for %s with %q", target, token)
			}
			return nil
		},
		OnSealed: func(_ context.Context, e source.Entry, _ string) error {
			if e.Path != "sub/b" && e.Key.Size > 0 { // The empty file had to wait for sub/b.
				t.Errorf("%s was fetched again", e.Path)
			}
			return nil
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	wantFiles(t, to, files)
}

func TestTwoListingsAreNeverMixed(t *testing.T) {
	p := pull.New(pull.Request{Target: repo, To: t.TempDir()}, new(notes))
	runUntil(t, p, &localtest.Node{Commit: commit, Files: files}, "sub/b")
	other := map[string]string{"a": "changed", "empty": "", "sub/b": "second"}
	if _, err := run(t, p, &localtest.Node{Commit: commit, Files: other}); !errcode.Is(err, errcode.Corrupt) {
		t.Fatal(err)
	}
}

func TestChangedURLStartsOver(t *testing.T) {
	t.Chdir(t.TempDir())
	heard := new(notes)
	p := pull.New(pull.Request{Target: source.Target{URL: "http://host/w"}}, heard)
	runUntil(t, p, &localtest.Node{Files: map[string]string{"w": "old"}}, "w")
	r, err := run(t, p, &localtest.Node{Files: map[string]string{"w": "new"}})
	if err != nil || filepath.Base(r.Path) != "w" || !strings.Contains(heard.text, "new version") {
		t.Fatal(r, err, heard.text)
	}
	wantFiles(t, ".", map[string]string{"w": "new"})
	if file, _ := scan.File(t.Context(), "w", scan.Options{}); file.ID() != r.ID {
		t.Error("the identifier is not the file's")
	}
}

func TestRememberedCommitIsAnnounced(t *testing.T) {
	heard := new(notes)
	p := pull.New(pull.Request{Target: repo, To: t.TempDir()}, heard)
	r, err := run(t, p, &localtest.Node{Commit: commit, Files: files, Remembered: true})
	if err != nil || !r.Remembered || !strings.Contains(heard.text, commit) {
		t.Fatal(r, err, heard.text)
	}
}

func TestRefusalsLeaveNothing(t *testing.T) {
	tamper := func(_ context.Context, _ source.Entry, path string) error {
		return errors.Join(os.Chmod(path, 0o644), os.WriteFile(path, []byte("tampered"), 0))
	}
	for kind, n := range map[errcode.Kind]*localtest.Node{
		errcode.Invalid:      {Files: map[string]string{"../a.bin": "escape"}},
		errcode.FileNotFound: {Files: map[string]string{"a.txt": "not included"}},
		errcode.Changed:      {Files: map[string]string{"a.bin": "sealed"}, OnSealed: tamper},
	} {
		parent := t.TempDir()
		request := pull.Request{Target: repo, To: filepath.Join(parent, "to"), Filter: source.Filter{Include: []string{"*.bin"}}}
		if _, err := run(t, pull.New(request, new(notes)), n); !errcode.Is(err, kind) {
			t.Errorf("got %v, want %s", err, kind)
		}
		wantFiles(t, parent, map[string]string{})
	}
}

func TestWrongReleaseForAnIdentifier(t *testing.T) {
	p := pull.New(pull.Request{Target: source.Target{ID: manifest.Hash{1}}, To: t.TempDir()}, new(notes))
	if _, err := run(t, p, &localtest.Node{Files: files}); !errcode.Is(err, errcode.Corrupt) {
		t.Fatal(err)
	}
}

package pull_test

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func claimOf(name string) string { return fmt.Sprintf(".kettle-%.12x.0", sha256.Sum256([]byte(name))) }

func TestAPullRemovesWhatKilledPullsLeftAndNothingElse(t *testing.T) {
	to := t.TempDir()
	running, delivered := ".kettle-"+rand.Text(), ".kettle-"+rand.Text()
	want := map[string]string{running: "draft", ".kettle-notes": "draft"}
	if err := os.Mkdir(filepath.Join(to, "sub"), 0o755); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{running, ".kettle-notes", ".kettle-" + rand.Text(), "sub/.kettle-" + rand.Text(), claimOf("old")} {
		if err := os.WriteFile(filepath.Join(to, name), []byte("draft"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	draft, err := os.Open(filepath.Join(to, running))
	if err != nil || unix.Flock(int(draft.Fd()), unix.LOCK_EX) != nil {
		t.Fatal("cannot lock the draft:", err)
	}
	defer draft.Close()
	for _, release := range []map[string]string{{delivered: "of an earlier revision"}, files} {
		maps.Copy(want, release)
		if _, err := run(t, pull.New(pull.Request{Target: repo, To: to}, new(notes)), &localtest.Node{Commit: commit, Files: release}); err != nil {
			t.Fatal(err)
		}
	}
	wantFiles(t, to, want)
}

func TestAPullRemovesOldDraftsOfLinksFromTheCache(t *testing.T) {
	request := pull.Request{Target: repo, Cache: t.TempDir()}
	dir := hfcache.Repository(request.Cache, repo.Repo).RepoDir()
	old, fresh := filepath.Join(dir, ".kettle-"+rand.Text()), filepath.Join(dir, ".kettle-"+rand.Text())
	then := unix.NsecToTimeval(time.Now().Add(-2 * time.Hour).UnixNano())
	err := errors.Join(os.Mkdir(dir, 0o755), os.Symlink("x", old), os.Symlink("x", fresh), unix.Lutimes(old, []unix.Timeval{then, then}))
	if err == nil {
		_, err = run(t, pull.New(request, new(notes)), &localtest.Node{Commit: commit, Files: files})
	}
	if left, _ := filepath.Glob(filepath.Join(dir, ".kettle-*")); err != nil || len(left) != 1 || left[0] != fresh {
		t.Errorf("%q are left; error: %v", left, err)
	}
}

func TestAReleaseWithTheClaimOfItsOwnFileIsRefused(t *testing.T) {
	node := &localtest.Node{Commit: commit, Files: map[string]string{"sub/b": "weights", "sub/" + claimOf("b"): "."}}
	request := pull.Request{Target: repo, To: t.TempDir()}
	if _, err := run(t, pull.New(request, new(notes)), node); !errcode.Is(err, errcode.Invalid) {
		t.Errorf("got %v", err)
	}
	request.Filter = source.Filter{Exclude: []string{"*.kettle-*"}} // as the error advises
	if _, err := run(t, pull.New(request, new(notes)), node); err != nil {
		t.Error(err)
	}
}

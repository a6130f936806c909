package pull_test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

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

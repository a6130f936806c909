package pull_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestTwoDotsLeadWhereTheyDoForEveryProgram(t *testing.T) {
	home, scratch := t.TempDir(), t.TempDir()
	must(t, os.Mkdir(scratch+"/project", 0o755))
	must(t, os.Symlink(scratch+"/project", home+"/project"))
	t.Chdir(home + "/project")
	t.Setenv("HF_HUB_CACHE", "../usual")
	snapshot := "/models--org--model/snapshots/" + commit
	for want, r := range map[string]pull.Request{
		"/a": {To: "../a"}, "/b": {To: home + "/project/../new/../b"}, "/c" + snapshot: {Cache: "../c"}, "/usual" + snapshot: {},
	} {
		r.Target = repo
		pullNotes(t, r, commit, files)
		wantFiles(t, scratch+want, files)
	}
}

func TestANamedFileIsDeliveredWhateverThePatterns(t *testing.T) {
	for _, filter := range []source.Filter{{Include: []string{"a"}}, {Exclude: []string{"sub/"}}} {
		filter.Paths = []string{"a", "sub/b"}
		r := pullNotes(t, pull.Request{Target: repo, To: t.TempDir(), Filter: filter}, commit, files)
		wantFiles(t, r.Path, map[string]string{"a": "first", "sub/b": "second"})
	}
}

func TestTheHubClientsNoteGoesWithTheFileThatItDescribed(t *testing.T) {
	to := t.TempDir()
	notes := filepath.Join(to, ".cache", "huggingface", "download")
	must(t, os.MkdirAll(notes+"/sub", 0o755))
	for _, name := range []string{"/sub/b.metadata", "/other.metadata"} {
		must(t, os.WriteFile(notes+name, nil, 0o644))
	}
	pullNotes(t, pull.Request{Target: repo, To: to}, commit, files)
	wantFiles(t, notes, map[string]string{"other.metadata": ""})
}

// An upload's note has a time, a size, a flag, the file's SHA-256, a mode, and what the hub had at that path before.
func TestTheHubClientsNoteOfAnUploadGoesWithItsFile(t *testing.T) {
	to := t.TempDir()
	notes := filepath.Join(to, ".cache", "huggingface", "upload")
	must(t, os.MkdirAll(notes, 0o755))
	large := func(text string) string { return text + strings.Repeat(" ", 1<<20) }
	note := func(content, before string) string {
		return fmt.Sprintf("1.5\n3\n0\n%x\nlfs\n%x\n1\n1\n", sha256.Sum256([]byte(large(content))), sha256.Sum256([]byte(large(before))))
	}
	must(t, os.WriteFile(notes+"/changed.metadata", []byte(note("old", "new")), 0o644))
	must(t, os.WriteFile(notes+"/same.metadata", []byte(note("same", "old")), 0o644))
	pullNotes(t, pull.Request{Target: repo, To: to}, commit, map[string]string{"changed": large("new"), "same": large("same")})
	wantFiles(t, notes, map[string]string{"same.metadata": note("same", "old")})
}

func TestPruningTheCacheKeepsWhatTheCommitStillHas(t *testing.T) {
	for _, noLinks := range []string{"0", "1"} {
		t.Setenv("HF_HUB_DISABLE_SYMLINKS", noLinks)
		r := pull.Request{Target: repo, Cache: t.TempDir(), Prune: true}
		old := pullNotes(t, r, commit, map[string]string{"README": "1", "sub/weights": "same", "changed": "old"})
		r.Filter.Include = []string{"README"}
		next := map[string]string{"README": "2", "sub/weights": "same", "changed": "new"}
		result, err := run(t, pull.New(r, new(notes)), &localtest.Node{Commit: nextCommit, Files: next})
		must(t, err)
		wantFiles(t, result.Path, map[string]string{"README": "2", "sub/weights": "same"})
		wantFiles(t, old.Path, map[string]string{})
	}
}

func TestOneFileIsNotRefusedForAnothersPath(t *testing.T) {
	node := &localtest.Node{Commit: commit, Files: files, Unfit: []source.Unfit{{Path: `logs\run`, Rule: "it has a backslash"}}}
	r := pull.Request{Target: repo, Path: "sub/b", To: t.TempDir()}
	_, err := run(t, pull.New(r, new(notes)), node)
	must(t, err)
	wantFiles(t, r.To, map[string]string{"b": "second"})
}

package pull_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
)

var nextCommit = strings.Repeat("c1", 20)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pullNotes runs a pull that must succeed, and checks that it has one note for each of the given endings.
func pullNotes(t *testing.T, r pull.Request, commit string, files map[string]string, endings ...string) pull.Result {
	t.Helper()
	heard := new(notes)
	result, err := run(t, pull.New(r, heard), &localtest.Node{Commit: commit, Files: files})
	must(t, err)
	if strings.Count(heard.text, "\n") != len(endings) {
		t.Errorf("the notes are %q, want %q", heard.text, endings)
	}
	for _, ending := range endings {
		if !strings.Contains(heard.text, ending+".\n") {
			t.Errorf("no %q in %q", ending, heard.text)
		}
	}
	return result
}

func TestPruneRemovesOnlyUnmodifiedLeftovers(t *testing.T) {
	r := pull.Request{Target: repo, To: t.TempDir()}
	pullNotes(t, r, commit, map[string]string{"config": "1", "sub/old": "old", "edited": "before"})
	edited := filepath.Join(r.To, "edited")
	info, err := os.Stat(edited)
	must(t, err)
	must(t, os.WriteFile(edited, []byte("after!"), 0))
	must(t, os.Chtimes(edited, info.ModTime(), info.ModTime()))
	must(t, os.WriteFile(filepath.Join(r.To, "mine"), []byte("old"), 0o644))

	next := map[string]string{"config": "2"}
	for range 2 {
		pullNotes(t, r, nextCommit, next, `would remove: "edited", "sub/old"`)
	}
	r.Prune = true
	pullNotes(t, r, nextCommit, next, `earlier revision: "sub/old"`, `modified: "edited"`)
	wantFiles(t, r.To, map[string]string{"config": "2", "edited": "after!", "mine": "old"})
	must(t, os.Remove(edited))
	pullNotes(t, r, nextCommit, next)
}

func TestAFileThatWasNotChosenIsALeftoverOnlyIfItChanged(t *testing.T) {
	r := pull.Request{Target: repo, To: t.TempDir(), Prune: true}
	pullNotes(t, r, commit, map[string]string{"config": "1", "changed": "1", "same": "1"})
	r.Filter.Include = []string{"config"}
	next := map[string]string{"config": "2", "changed": "2", "same": "1"}
	pullNotes(t, r, nextCommit, next, `earlier revision: "changed"`)
	r.Filter.Include = []string{"changed"}
	pullNotes(t, r, nextCommit, next)
	wantFiles(t, r.To, next)
}

func TestPruneLeavesWhatItCannotTraceToThisRepository(t *testing.T) {
	r := pull.Request{Target: source.Target{Repo: "org/tokenizer", Revision: "main"}, To: t.TempDir(), Prune: true}
	must(t, os.WriteFile(filepath.Join(r.To, "vocab"), []byte("0"), 0o644))
	must(t, os.WriteFile(filepath.Join(r.To, "unknown"), []byte("0"), 0o644))
	pullNotes(t, r, commit, map[string]string{"vocab": "1"}, `so --prune leaves them: "unknown"`)
	r.Target = repo
	pullNotes(t, r, commit, map[string]string{"weights": "1"}, `another repository, which --prune leaves: "vocab"`)
	wantFiles(t, r.To, map[string]string{"unknown": "0", "vocab": "1", "weights": "1"})
}

func TestPruneClearsTheWayAndFollowsNoLink(t *testing.T) {
	r, outside := pull.Request{Target: repo, To: t.TempDir(), Prune: true}, t.TempDir()
	pullNotes(t, r, commit, map[string]string{"a": "1", "b/x": "1", "moved/x": "1"})
	must(t, os.Rename(filepath.Join(r.To, "moved"), filepath.Join(outside, "moved")))
	must(t, os.Symlink(filepath.Join(outside, "moved"), filepath.Join(r.To, "moved")))
	pullNotes(t, r, nextCommit, map[string]string{"a/x": "2", "b": "2"}, `in the way: "a", "b/x"`)
	wantFiles(t, outside, map[string]string{"moved/x": "1"})
}

// The record of so many files fits in no extended attribute.
func TestALargeRecordLeavesNothingBehind(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	r := pull.Request{Target: repo, To: t.TempDir(), Prune: true}
	many := map[string]string{}
	for i := range 150 {
		many[fmt.Sprintf("file-%03d", i)] = fmt.Sprint(i)
	}
	pullNotes(t, r, commit, many)
	pullNotes(t, r, nextCommit, map[string]string{"one": "1"}, `"file-019" and 130 more`)
	wantFiles(t, r.To, map[string]string{"one": "1"})
	wantFiles(t, os.Getenv("XDG_STATE_HOME"), map[string]string{})
}

func TestPruningTheCache(t *testing.T) {
	t.Setenv("HF_HUB_CACHE", t.TempDir())
	tag, tagged := source.Target{Repo: repo.Repo, Revision: "v0"}, map[string]string{"a": "tagged"}
	kept := pullNotes(t, pull.Request{Target: tag}, strings.Repeat("00", 20), tagged)
	first := map[string]string{"a": "tagged", "b": "both", "sub/c": "old", "d": "before"}
	old := pullNotes(t, pull.Request{Target: repo}, commit, first)
	must(t, os.WriteFile(filepath.Join(old.Path, "d"), []byte("after!"), 0))

	next := map[string]string{"b": "both"}
	pullNotes(t, pull.Request{Target: repo}, nextCommit, next, `would remove: "`+commit+`"`)
	prune := pull.Request{Target: repo, Prune: true}
	current := pullNotes(t, prune, nextCommit, next, `modified: "snapshots/`+commit+`/d"`)
	wantFiles(t, old.Path, map[string]string{"d": "after!"})
	must(t, os.WriteFile(filepath.Join(old.Path, "d"), []byte("before"), 0))
	pullNotes(t, prune, nextCommit, next, `from the cache: "`+commit+`"`)
	wantFiles(t, kept.Path, tagged)
	wantFiles(t, current.Path, next)
	if blobs, _ := os.ReadDir(filepath.Join(current.Path, "../../blobs")); len(blobs) != 2 {
		t.Errorf("the blobs are %v", blobs)
	}
}

func TestTheCacheIsNotPrunedUnderAnotherPull(t *testing.T) {
	t.Setenv("HF_HUB_CACHE", t.TempDir())
	unfinished := pull.New(pull.Request{Target: source.Target{Repo: repo.Repo, Revision: commit}}, new(notes))
	runUntil(t, unfinished, &localtest.Node{Commit: commit, Files: files}, "sub/b")
	pullNotes(t, pull.Request{Target: repo, Prune: true}, nextCommit, map[string]string{"x": "x"}, "is using the cache")
	r, err := run(t, unfinished, &localtest.Node{Commit: commit, Files: files})
	must(t, err)
	wantFiles(t, r.Path, files)
}

func TestPruneLeavesAFileThatAnotherRepositoryHasDeliveredToo(t *testing.T) {
	r := pull.Request{Target: source.Target{Repo: "org/base", Revision: "main"}, To: t.TempDir(), Prune: true}
	pullNotes(t, r, commit, map[string]string{"tokenizer": "same", "card": "base"})
	r.Target = repo
	pullNotes(t, r, commit, map[string]string{"tokenizer": "same", "card": "mine", "adapter": "1"})
	pullNotes(t, r, nextCommit, map[string]string{"adapter": "2"}, `earlier revision: "card"`, `which --prune leaves: "tokenizer"`)
	wantFiles(t, r.To, map[string]string{"tokenizer": "same", "adapter": "2"})
}

func TestPruneLeavesWhatWasAlsoPulledSinglyOrIntoAnotherFolder(t *testing.T) {
	top := pull.Request{Target: repo, To: t.TempDir(), Prune: true}
	other := source.Target{Repo: "org/other", Revision: "main"}
	below := pull.Request{Target: other, To: filepath.Join(top.To, "vae"), Prune: true}
	both := map[string]string{"tokenizer": "same", "vae/x": "same", "vae/y": "same", "vae/z": "same"}
	pullNotes(t, top, commit, both)
	pullNotes(t, pull.Request{Target: other, Path: "tokenizer", To: top.To}, commit, both)
	pullNotes(t, pull.Request{Target: other, Path: "vae/z", To: below.To}, commit, both)
	pullNotes(t, below, commit, map[string]string{"x": "same", "y": "same"}, `which --prune leaves: "z"`)
	pullNotes(t, below, nextCommit, map[string]string{"x": "same"}, `which --prune leaves: "y", "z"`)
	pullNotes(t, top, nextCommit, map[string]string{"new": "1"}, `which --prune leaves: "tokenizer", "vae/x", "vae/y", "vae/z"`)
}

func TestAnAnswerFromMemoryPrunesNoFolder(t *testing.T) {
	r, heard := pull.Request{Target: repo, To: t.TempDir(), Prune: true}, new(notes)
	pullNotes(t, r, nextCommit, map[string]string{"later": "2"})
	old := map[string]string{"config": "1"}
	_, err := run(t, pull.New(r, heard), &localtest.Node{Commit: commit, Files: old, Remembered: true})
	must(t, err)
	wantFiles(t, r.To, map[string]string{"config": "1", "later": "2"})
	if !strings.Contains(heard.text, `leaves them for now: "later"`) {
		t.Errorf("the file is not named: %s", heard.text)
	}
	if _, err := run(t, pull.New(r, new(notes)), &localtest.Node{Commit: commit, Files: map[string]string{"later/x": "1"}, Remembered: true}); err == nil {
		t.Error("a later file that was in the way has been removed")
	}
	r.Target.Revision = commit // Its user has chosen.
	_, err = run(t, pull.New(r, new(notes)), &localtest.Node{Commit: commit, Files: old, Remembered: true})
	must(t, err)
	wantFiles(t, r.To, old)
}

func TestASlowPullPrunesNoLaterRevisionFromAFolder(t *testing.T) {
	r := pull.Request{Target: repo, To: t.TempDir(), Prune: true}
	slow, old := pull.New(r, new(notes)), &localtest.Node{Commit: commit, Files: map[string]string{"old": "1"}}
	runUntil(t, slow, old, "old")
	pullNotes(t, r, nextCommit, map[string]string{"new": "2"})
	_, err := run(t, slow, &localtest.Node{Commit: commit, Files: old.Files})
	must(t, err)
	wantFiles(t, r.To, map[string]string{"old": "1", "new": "2"})
	pullNotes(t, r, nextCommit, map[string]string{"new": "2"}, `earlier revision: "old"`)
}

func TestAJobPrunesAFolderOnlyWhileItsCommitIsCurrent(t *testing.T) {
	r := pull.Request{Target: repo, To: t.TempDir(), Prune: true}
	pullNotes(t, r, nextCommit, map[string]string{"other": "2"})
	r.Commit = commit
	node := &localtest.Node{Commit: commit, Moved: nextCommit, Files: map[string]string{"held": "1"}}
	_, err := run(t, pull.New(r, new(notes)), node)
	must(t, err)
	wantFiles(t, r.To, map[string]string{"held": "1", "other": "2"})
	pullNotes(t, r, commit, node.Files, "holds as "+repo.String(), `earlier revision: "other"`)
}

func TestASingleFileThatWasDeletedSparesNothing(t *testing.T) {
	r, files := pull.Request{Target: repo, To: t.TempDir(), Prune: true}, map[string]string{"weights": "1"}
	pullNotes(t, pull.Request{Target: repo, Path: "weights", To: r.To}, commit, files)
	must(t, os.Remove(filepath.Join(r.To, "weights")))
	pullNotes(t, r, commit, files)
	pullNotes(t, r, nextCommit, map[string]string{"shard": "2"}, `earlier revision: "weights"`)
}

func TestSingleFilesCrowdOutNoRecord(t *testing.T) {
	r, _ := pullManySingly(t)
	if unix.Setxattr(t.TempDir(), "user.probe", make([]byte, 3<<10), 0) != nil {
		t.Skip("this filesystem has no room for a record")
	}
	many := map[string]string{"old": "1"}
	for i := range 45 {
		many[fmt.Sprint("file-", i)] = fmt.Sprint(i)
	}
	other := pull.Request{Target: source.Target{Repo: "org/third", Revision: "main"}, To: r.To}
	_, err := run(t, pull.New(other, new(notes)), &localtest.Node{Commit: commit, Files: many})
	must(t, err)
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	_, err = run(t, pull.New(r, new(notes)), &localtest.Node{Commit: nextCommit, Files: map[string]string{"new": "1"}})
	must(t, err)
	_, err = os.Stat(filepath.Join(r.To, "old"))
	must(t, err)
}

func TestAJobPrunesNoLaterJobsSnapshot(t *testing.T) {
	r, files := pull.Request{Target: repo, Cache: t.TempDir(), Prune: true, Commit: nextCommit}, map[string]string{"config": "2"}
	later := pullNotes(t, r, nextCommit, files, "holds as "+repo.String(), "by the snapshot's path", "may be later than this one")
	r.Commit = commit
	_, err := run(t, pull.New(r, new(notes)), &localtest.Node{Commit: commit, Files: map[string]string{"config": "1"}})
	must(t, err)
	wantFiles(t, later.Path, files)
}

func TestAFolderOfARepositoryPrunesTheCache(t *testing.T) {
	t.Setenv("HF_HUB_CACHE", t.TempDir())
	r := pull.Request{Target: repo, Path: "sub", Prune: true}
	old := pullNotes(t, r, commit, map[string]string{"sub/a": "1"})
	_, err := run(t, pull.New(r, new(notes)), &localtest.Node{Commit: nextCommit, Files: map[string]string{"sub/a": "2"}})
	must(t, err)
	if _, err := os.Stat(old.Path); err == nil {
		t.Error("the old snapshot is still there")
	}
}

func TestAnotherHomePrunesAFolderOfManyFiles(t *testing.T) {
	r := pull.Request{Target: repo, To: t.TempDir(), Prune: true}
	many := map[string]string{}
	for i := range 150 {
		many[fmt.Sprintf("file-%03d", i)] = fmt.Sprint(i)
	}
	if unix.Setxattr(r.To, "user.probe", make([]byte, 8<<10), 0) == nil {
		t.Skip("this filesystem has room for large attributes")
	}
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	pullNotes(t, r, commit, many)
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	delete(many, "file-000")
	heard := new(notes)
	_, err := run(t, pull.New(r, heard), &localtest.Node{Commit: nextCommit, Files: many})
	must(t, err)
	if _, err := os.Stat(filepath.Join(r.To, "file-000")); err == nil {
		t.Errorf("a file of the earlier revision is left: %s", heard.text)
	}
}

func TestPruneLeavesAFileThatWasPulledSinglyBeforeTheRelease(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	r, other := pull.Request{Target: repo, To: t.TempDir(), Prune: true}, source.Target{Repo: "org/other", Revision: "main"}
	files := map[string]string{"tokenizer": "same", "vae/x": "same", "replaced": "mine"}
	for name := range files {
		pullNotes(t, pull.Request{Target: other, Path: name, To: filepath.Join(r.To, filepath.Dir(name))}, commit, files)
	}
	files["replaced"] = "ours"
	_, err := run(t, pull.New(r, new(notes)), &localtest.Node{Commit: commit, Files: files})
	must(t, err)
	pullNotes(t, r, nextCommit, map[string]string{"new": "1"}, `earlier revision: "replaced"`, `which --prune leaves: "tokenizer", "vae/x"`)
	wantFiles(t, r.To, map[string]string{"tokenizer": "same", "vae/x": "same", "new": "1"})
}

// pullManySingly fills a folder with single files, and then pulls a release that has the last of them.
func pullManySingly(t *testing.T) (r pull.Request, last string) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	r = pull.Request{Target: repo, To: t.TempDir(), Prune: true}
	for i := range 100 {
		last = fmt.Sprint(i)
		pullNotes(t, pull.Request{Target: source.Target{Repo: "org/other", Revision: "main"}, Path: last, To: r.To}, commit, map[string]string{last: "same"})
	}
	_, err := run(t, pull.New(r, new(notes)), &localtest.Node{Commit: commit, Files: map[string]string{last: "same", "old": "1"}})
	must(t, err)
	return r, last
}

func TestPruneLeavesTheLastOfManySingleFiles(t *testing.T) {
	r, last := pullManySingly(t)
	pullNotes(t, r, nextCommit, map[string]string{"new": "1"}, `earlier revision: "old"`, `which --prune leaves: "`+last+`"`)
}

func TestAnotherHomeLeavesTheLastOfManySingleFiles(t *testing.T) {
	r, last := pullManySingly(t)
	if unix.Setxattr(t.TempDir(), "user.probe", []byte{1}, 0) != nil {
		t.Skip("this filesystem has no attributes, so another home prunes nothing")
	}
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	_, err := run(t, pull.New(r, new(notes)), &localtest.Node{Commit: nextCommit, Files: map[string]string{"new": "1"}})
	must(t, err)
	if _, err := os.Stat(filepath.Join(r.To, "old")); err == nil {
		t.Error("the single files have left no room for the release's record")
	}
	wantFile(t, r.To, last)
}

func TestPruneRemovesTheFilesOfAPullThatWasOvertaken(t *testing.T) {
	r := pull.Request{Target: repo, To: t.TempDir(), Prune: true}
	old, next := map[string]string{"config": "1", "old": "1"}, map[string]string{"config": "2"}
	slow := pull.New(r, new(notes))
	runUntil(t, slow, &localtest.Node{Commit: commit, Files: old}, "old")
	pullNotes(t, r, nextCommit, next)
	_, err := run(t, slow, &localtest.Node{Commit: commit, Files: old})
	if err == nil {
		t.Fatal("the slow pull succeeded, although one of its files was replaced")
	}
	pullNotes(t, r, nextCommit, next, `earlier revision: "old"`)
	wantFiles(t, r.To, next)
}

func wantFile(t *testing.T, path ...string) {
	t.Helper()
	_, err := os.Stat(filepath.Join(path...))
	must(t, err)
}

func TestPruneRemovesOnlyWhatAPullOfTheRepositoryWrote(t *testing.T) {
	r := pull.Request{Target: repo, To: t.TempDir(), Prune: true}
	for _, name := range []string{"same", "replaced", "later", "deleted"} {
		must(t, os.WriteFile(filepath.Join(r.To, name), []byte("1"), 0o644))
	}
	first := map[string]string{"same": "1", "replaced": "2", "later": "1", "deleted": "1", "new": "1"}
	pullNotes(t, r, commit, first)
	must(t, os.Remove(filepath.Join(r.To, "deleted")))
	pullNotes(t, r, commit, first)
	first["later"] = "2"
	pullNotes(t, r, nextCommit, first)
	pullNotes(t, r, commit, map[string]string{"x": "1"}, `earlier revision: "deleted", "later", "new", "replaced"`, `which --prune leaves: "same"`)
	wantFiles(t, r.To, map[string]string{"same": "1", "x": "1"})
}

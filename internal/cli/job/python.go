package job

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// pythonHook keeps the job's names out of the caches that its code names. See journal/a-jobs-names-in-other-caches.md.
//
//go:embed sitecustomize.py
var pythonHook []byte

// refsVariable has the job's names for the hook, as JSON: a heldRef for each KIND/ORG/NAME@REVISION.
const refsVariable = "KETTLE_JOB_REFS"

type heldRef struct {
	Commit string `json:"commit"`
	// Answered, in seconds since 1970, is set if the origin itself gave the name that meaning. A ref from before then may be replaced.
	Answered int64 `json:"answered,omitempty"`
}

// began is a time before any lookup of this process, on the clock that dates a cache's refs. A listing's own time is by the hub's clock,
// and says nothing of a branch if the lookup was by commit.
var began = time.Now()

// pythonVariables returns those that make Python run the hook. There are none for a user who has no cache folder.
func pythonVariables(holds []pull.Held, names Names) []string {
	dir, found := installHook()
	if !found {
		return nil
	}
	refs := map[string]heldRef{}
	for name, commit := range names {
		refs[refName(name)] = heldRef{Commit: commit}
	}
	for _, held := range holds {
		if os.Getenv(namesVariable) == "" { // Otherwise the job around this one may have said what the name means.
			name := refName(nameOf(held.Target.Repo, held.Target.Revision))
			answered := min(held.Listing.Taken.Unix(), cmp.Or(refs[name].Answered, began.Unix()))
			refs[name] = heldRef{held.Listing.Commit, max(answered, 1)}
		}
	}
	text, _ := json.Marshal(refs) // It has only strings and numbers.
	path := filepath.SplitList(os.Getenv("PYTHONPATH"))
	path = slices.Insert(slices.DeleteFunc(path, func(other string) bool { return other == dir }), 0, dir)
	return []string{refsVariable + "=" + string(text), "PYTHONPATH=" + strings.Join(path, string(filepath.ListSeparator))}
}

// refName spells one of the Names with the kind of its repository, which a model's leaves out.
func refName(name string) string {
	repo, revision, _ := strings.Cut(name, "@")
	kind, repo := source.SplitRepo(repo)
	return kind + "/" + repo + "@" + revision
}

// installHook returns a folder that has the hook. That is in the user's cache, and stays there. PYTHONPATH may outlast the job, and
// anybody could then put code at a path under /tmp.
func installHook() (dir string, found bool) {
	cache, err := os.UserCacheDir()
	if err != nil || strings.ContainsRune(cache, filepath.ListSeparator) {
		return "", false
	}
	if isOwn(filepath.Dir(cache)) {
		_ = os.Mkdir(cache, 0o700) // It is usually there.
	}
	if !isOwn(cache) {
		return "", false
	}
	dir = filepath.Join(cache, fmt.Sprintf("kettle-python-%.6x", sha256.Sum256(pythonHook)))
	_ = os.Mkdir(dir, 0o700) // likewise
	hook := filepath.Join(dir, "sitecustomize.py")
	if !isOwn(dir) {
		return "", false
	} else if text, _ := os.ReadFile(hook); slices.Equal(text, pythonHook) {
		return dir, true
	}
	return dir, vfs.Replace(hook, hook+"."+rand.Text(), pythonHook) == nil
}

// isOwn reports whether a folder belongs to this very user, and is not open to everybody.
func isOwn(dir string) bool {
	info, err := os.Stat(dir)
	return err == nil && info.Mode()&0o002 == 0 && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

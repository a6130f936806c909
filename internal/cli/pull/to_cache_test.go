package pull_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
)

// share moves a repository's blob to the cache's shared ones, as the hub's client does, and returns where it is now.
func share(t *testing.T, cache, repo, content string) string {
	name, xet := fmt.Sprintf("%x", sha256.Sum256([]byte(content))), fmt.Sprintf("%x", sha256.Sum256([]byte("xet"+content)))
	link, shared := filepath.Join(repo, "blobs", name), filepath.Join("blobs", xet[:2], xet)
	must(t, os.MkdirAll(filepath.Join(cache, "blobs", xet[:2]), 0o755))
	must(t, os.WriteFile(filepath.Join(cache, "blobs/.huggingface-shared-blobs"), []byte("1\n"), 0o644))
	must(t, os.Rename(filepath.Join(cache, link), filepath.Join(cache, shared)))
	must(t, os.Symlink("../../"+shared, filepath.Join(cache, link)))
	links, _ := os.ReadFile(filepath.Join(cache, shared+".refs"))
	must(t, os.WriteFile(filepath.Join(cache, shared+".refs"), append(links, link+"\n"...), 0o644))
	return filepath.Join(cache, shared)
}

func TestASharedBlobGoesWithItsLastLink(t *testing.T) {
	r := pull.Request{Target: repo, Cache: t.TempDir(), Prune: true}
	other := pullNotes(t, pull.Request{Target: source.Target{Repo: "org/other", Revision: "main"}, Cache: r.Cache}, commit, map[string]string{"x": "both"})
	old := pullNotes(t, r, commit, map[string]string{"a": "alone", "b": "both", "c": "edited", "d": "replaced"})
	shared := map[string]string{}
	for _, content := range []string{"alone", "both", "edited", "replaced"} {
		shared[content] = share(t, r.Cache, "models--org--model", content)
	}
	share(t, r.Cache, "models--org--other", "both")
	must(t, os.WriteFile(shared["edited"], []byte("EDITED"), 0))

	next := map[string]string{"d": "replaced"}
	wantFiles(t, pullNotes(t, r, nextCommit, next, `modified: "snapshots/`+commit+`/c"`).Path, next)
	wantFiles(t, old.Path, map[string]string{"c": "EDITED"})
	wantFiles(t, other.Path, map[string]string{"x": "both"})
	for _, content := range []string{"alone", "replaced"} {
		if _, err := os.Stat(shared[content]); err == nil {
			t.Errorf("the shared blob %q has no link, and is still there", content)
		}
	}
}

func TestACacheWithoutLinksIsFilledAndPruned(t *testing.T) {
	t.Setenv("HF_HUB_DISABLE_SYMLINKS", "1")
	r := pull.Request{Target: repo, Cache: t.TempDir(), Prune: true}
	old := pullNotes(t, r, commit, files)
	wantFiles(t, old.Path, files)
	if info, err := os.Lstat(filepath.Join(old.Path, "sub/b")); err != nil || !info.Mode().IsRegular() {
		t.Errorf("the snapshot has %v (%v)", info, err)
	}
	must(t, os.WriteFile(filepath.Join(old.Path, "mine"), nil, 0o644))
	next := map[string]string{"a": "next"}
	pullNotes(t, r, nextCommit, next, `modified: "snapshots/`+commit+`/mine"`)
	wantFiles(t, old.Path, map[string]string{"mine": ""})
	must(t, os.Remove(filepath.Join(old.Path, "mine")))
	wantFiles(t, pullNotes(t, r, nextCommit, next, `from the cache: "`+commit+`"`).Path, next)
}

func TestTurningLinksOffStrandsNoBlob(t *testing.T) {
	r := pull.Request{Target: repo, Cache: t.TempDir(), Prune: true}
	pullNotes(t, r, commit, files)
	t.Setenv("HF_HUB_DISABLE_SYMLINKS", "1")
	wantFiles(t, pullNotes(t, r, commit, files).Path, files)
	pullNotes(t, r, nextCommit, map[string]string{"a": "next"}, `from the cache: "`+commit+`"`)
	if left, err := os.ReadDir(filepath.Join(r.Cache, "models--org--model", "blobs")); len(left) > 0 || err != nil {
		t.Errorf("the blobs are %v (%v)", left, err)
	}
}

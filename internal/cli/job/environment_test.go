package job

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/hfproxy"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAJobSharesTheLocksOfTheRepositoriesThatItShares(t *testing.T) {
	caches := map[string]string{"HF_HUB_CACHE": "models--org--a", "TRANSFORMERS_CACHE": "models--org--b"}
	for variable, repo := range caches {
		t.Setenv(variable, t.TempDir())
		if err := os.Mkdir(filepath.Join(os.Getenv(variable), repo), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	own := t.TempDir()
	addUsersRepos(own)
	for variable, repo := range caches {
		users, err := os.Stat(filepath.Join(os.Getenv(variable), ".locks", repo))
		if jobs, _ := os.Stat(filepath.Join(own, ".locks", repo)); !os.SameFile(users, jobs) {
			t.Errorf("the job has locks of its own for %s (%v)", repo, err)
		}
	}
}

func TestATreeInACacheHasEveryFileOfItsCommit(t *testing.T) {
	listing := source.Listing{Repo: "org/model", Commit: strings.Repeat("a", 40)}
	key := source.Key{Kind: source.GitBlob, Size: 2}
	listing.Files, listing.Unfit = source.Fit([]source.Entry{{Path: "a", Key: key}, {Path: `odd\b`, Key: key}})
	tree := func() (string, error) {
		cache := t.TempDir()
		if err := addSnapshot(cache, hfproxy.Release{Listing: listing}); err != nil {
			t.Fatal(err)
		}
		text, err := os.ReadFile(filepath.Join(cache, "models--org--model", "trees", listing.Commit+".json"))
		return string(text), err
	}
	if text, err := tree(); !strings.Contains(text, `"odd\\b":{"size":2`) {
		t.Errorf("the tree is %s (%v)", text, err)
	}
	listing.Unfit = []source.Unfit{{Path: `odd\b`, Rule: "it has a backslash"}}
	if text, err := tree(); err == nil {
		t.Errorf("with a file that is not described, the tree is %s", text)
	}
}

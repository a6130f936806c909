package pull

import (
	"crypto/md5"
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

func TestABucketOfAnotherStoreIsAnotherSource(t *testing.T) {
	dir, r := t.TempDir(), Request{Target: source.Target{URL: "s3://models/llama/"}}
	from := func(store, path string) *folder {
		files := []source.Entry{{Path: path, Key: source.Key{Kind: source.SHA256}}}
		f := newFolder(dir, r, source.Listing{URL: r.Target.URL, Realm: source.RealmOf(store), Files: files}, files, nil)
		t.Cleanup(f.found.close)
		return f
	}
	check(t, from("first", "weights").saveRecord())
	check(t, os.WriteFile(filepath.Join(dir, "weights"), nil, 0o644))
	for store, want := range map[string]int{"first": 1, "second": 0} {
		f := from(store, "adapter")
		if earlier, foreign := f.leftovers(f.records()); len(earlier) != want || len(foreign) != 1-want {
			t.Errorf("a pull from the %s store would prune %v, and leave %v", store, earlier, foreign)
		}
	}
}

// deaf is an observer that hears nothing.
type deaf struct{ Observer }

func (deaf) Note(string) {}

func TestAFileThatOnlyHasAnotherKeyIsNoLeftover(t *testing.T) {
	r := Request{Target: source.Target{URL: "s3://models/llama/"}, Prune: true}
	described, err := storage.Describe(t.Context(), strings.NewReader("same"), 4)
	check(t, err)
	byAddress := source.Entry{Path: "weights", Key: source.Key{Kind: source.URL, Size: 4}}
	sum := md5.Sum([]byte("same"))
	for listed, stays := range map[source.Entry]bool{
		{Key: source.Key{Kind: source.SHA256, Size: 4, Digest: sha256.Sum256([]byte("same"))}}:  true,
		{Key: source.Key{Kind: source.SHA256, Size: 4, Digest: sha256.Sum256([]byte("else"))}}:  false,
		{Key: source.Key{Kind: source.URL, Size: 4, Digest: [32]byte{1}}, Root: described.Root}: true,
		{Key: source.Key{Kind: source.URL, Size: 4, Digest: [32]byte{1}}}:                       false,
		{Key: byAddress.Key.With(source.NewChecksum(source.SumMD5, sum[:]))}:                    true,
	} {
		dir := t.TempDir()
		check(t, os.WriteFile(filepath.Join(dir, "weights"), []byte("same"), 0o644))
		files := []source.Entry{byAddress}
		first := newFolder(dir, r, source.Listing{Files: files}, files, deaf{})
		first.remember(map[string]*local.Sealed{"weights": {Entry: byAddress, ID: described.ID()}})
		first.found.close()

		listed.Path, files = "weights", []source.Entry{{Path: "config", Key: byAddress.Key}}
		second := newFolder(dir, r, source.Listing{Files: append(files, listed)}, files, deaf{})
		second.before = []string{first.own.name}
		check(t, second.finish(t.Context()))
		if _, err := os.Stat(filepath.Join(dir, "weights")); (err == nil) != stays {
			t.Errorf("listed as %s: %v", listed.Key, err)
		}
	}
}

package pull

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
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

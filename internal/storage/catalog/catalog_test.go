package catalog

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

var branch = source.Target{Repo: "org/model", Revision: "main"}

// listing returns a commit of branch's repository, as taken at some second.
func listing(commit byte, second int64) source.Listing {
	return source.Listing{
		Repo: branch.Repo, Commit: strings.Repeat(fmt.Sprintf("%02x", commit), 20), Taken: time.Unix(second, 0),
		Files: []source.Entry{
			{Path: "config.json", Key: source.Key{Kind: source.GitBlob, Digest: manifest.Hash{commit}, Size: 10}},
			{Path: "empty", Key: source.Key{Kind: source.GitBlob, Digest: manifest.Hash{0xe6}}},
			{Path: "model.bin", Key: source.Key{Kind: source.SHA256, Digest: manifest.Hash{commit, 1}, Size: 1 << 30}},
			{Path: "onnx/model.bin", Key: source.Key{Kind: source.SHA256, Digest: manifest.Hash{commit, 2}, Size: 1 << 20}},
		},
	}
}

// seal returns l with roots for the chosen files, and those files' identifiers.
func seal(l source.Listing, chosen ...int) (source.Listing, map[string]manifest.Hash) {
	l.Files = slices.Clone(l.Files)
	ids := map[string]manifest.Hash{}
	for _, i := range chosen {
		file := &l.Files[i]
		if file.Key.Size > 0 {
			file.Root = file.Key.Digest
			file.Root[31] = 1
		}
		ids[file.Path] = manifest.FileID(file.Key.Size, file.Key.Digest, file.Root)
	}
	return l, ids
}

// part returns the chosen files of l as a release, and the target that names it.
func part(t *testing.T, l source.Listing, chosen ...int) (source.Listing, source.Target) {
	t.Helper()
	all := l.Files
	l.Files = nil
	var entries []manifest.ReleaseEntry
	for _, i := range chosen {
		l.Files = append(l.Files, all[i])
		entries = append(entries, manifest.ReleaseEntry{Path: all[i].Path, Size: all[i].Key.Size, Root: all[i].Root})
	}
	id, err := manifest.ReleaseID(entries)
	must(t, err)
	return l, source.Target{ID: id}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string) *Catalog {
	t.Helper()
	c, err := Open(vfs.OS{}, dir)
	must(t, err)
	return c
}

// recalls checks what c answers, both now and after a restart.
func recalls(t *testing.T, c *Catalog, target source.Target, want source.Listing) {
	t.Helper()
	for _, c := range []*Catalog{c, open(t, c.dir)} {
		got, ok := c.Search(target, every)
		if diff := cmp.Diff(want, got); diff != "" || ok != (want.Files != nil) {
			t.Fatalf("Recall(%v) found: %v (-want +got):\n%s", target, ok, diff)
		}
	}
}

func lacks(t *testing.T, c *Catalog, target source.Target) {
	t.Helper()
	recalls(t, c, target, source.Listing{})
}

func TestBranchRecallsItsNewestCommit(t *testing.T) {
	c := open(t, t.TempDir())
	lacks(t, c, branch)
	must(t, c.Save(branch, listing(2, 20), nil))
	must(t, c.Save(branch, listing(1, 10), nil))
	recalls(t, c, branch, listing(2, 20))

	// Pulling an old commit does not move the branch back.
	pinned := source.Target{Repo: branch.Repo, Revision: listing(1, 0).Commit}
	recalls(t, c, pinned, listing(1, 10))
	must(t, c.Save(pinned, listing(1, 30), nil))
	recalls(t, c, branch, listing(2, 20))

	// A revert does.
	must(t, c.Save(branch, listing(1, 40), nil))
	recalls(t, c, branch, listing(1, 40))

	lacks(t, c, source.Target{Repo: branch.Repo, Revision: "other"})
	lacks(t, c, source.Target{Repo: "org/other", Revision: "main"})
}

func TestURLRecallsItsNewestVersion(t *testing.T) {
	c, target := open(t, t.TempDir()), source.Target{URL: "https://host/a.bin"}
	version := func(n byte) source.Listing {
		return source.Listing{URL: target.URL, Taken: time.Unix(int64(n), 0), Files: []source.Entry{
			{Path: "a.bin", ETag: fmt.Sprintf(`"%d"`, n), Key: source.Key{Kind: source.URL, Digest: manifest.Hash{n}, Size: 5}},
		}}
	}
	old, ids := seal(version(1), 0)
	must(t, c.Save(target, version(2), nil))
	must(t, c.Save(target, old, ids))
	recalls(t, c, target, version(2))
	recalls(t, c, source.Target{ID: ids["a.bin"]}, old)
}

func TestOnlyALaterReportMakesAPrivateListingPublic(t *testing.T) {
	c := open(t, t.TempDir())
	public, ids := seal(listing(1, 10), 0, 1, 2, 3)
	_, release := part(t, public, 0, 1, 2, 3)
	private := public
	private.Private, private.Taken = true, time.Unix(20, 0)

	must(t, c.Save(branch, public, ids))
	must(t, c.Save(branch, private, ids))
	must(t, c.Save(branch, public, ids)) // a pull that began earlier ends
	recalls(t, c, branch, private)
	recalls(t, c, release, private)

	public.Taken = time.Unix(30, 0)
	must(t, c.Save(branch, public, nil))
	recalls(t, c, branch, public)
}

func every(Item) bool { return true }

func TestRootsAccumulateAndSelectionsKeepTheirIdentifiers(t *testing.T) {
	c := open(t, t.TempDir())
	whole, _ := seal(listing(1, 10), 0, 1, 2, 3)
	_, release := part(t, whole, 0, 1, 2, 3)
	selections := [][]int{{0, 2}, {1, 3}}
	for _, chosen := range selections {
		lacks(t, c, release)
		l, ids := seal(listing(1, 10), chosen...)
		must(t, c.Save(branch, l, ids))
	}
	must(t, c.Save(branch, listing(1, 10), nil))

	recalls(t, c, branch, whole)
	recalls(t, c, release, whole)
	for _, chosen := range selections {
		want, target := part(t, whole, chosen...)
		recalls(t, c, target, want)
	}
}

func TestPartNeverPassesForTheWhole(t *testing.T) {
	c := open(t, t.TempDir())
	whole, _ := seal(listing(1, 10), 2)
	some, target := part(t, whole, 2)

	must(t, c.Save(target, some, nil))
	recalls(t, c, target, some)
	lacks(t, c, source.Target{Repo: branch.Repo, Revision: some.Commit})

	c = open(t, t.TempDir())
	must(t, c.Save(branch, listing(1, 10), nil))
	must(t, c.Save(branch, some, nil))
	recalls(t, c, branch, whole)
	recalls(t, c, target, some)
}

func TestFileIsRecalledUnderItsBaseName(t *testing.T) {
	c := open(t, t.TempDir())
	l, ids := seal(listing(1, 10), 0, 3)
	must(t, c.Save(branch, l, ids))

	top, _ := part(t, l, 0)
	recalls(t, c, source.Target{ID: ids["config.json"]}, top)

	// The repository's own model.bin is another file.
	nested, _ := part(t, l, 3)
	nested.Requires = []source.Target{{Repo: l.Repo, Revision: l.Commit}}
	nested.Repo, nested.Commit, nested.Files[0].Path = "", "", "model.bin"
	recalls(t, c, source.Target{ID: ids["onnx/model.bin"]}, nested)

	near := ids["config.json"]
	near[31]++
	lacks(t, c, source.Target{ID: near})
}

func TestAddedFilesYieldToAListingWithAnOrigin(t *testing.T) {
	c := open(t, t.TempDir())
	pulled, ids := seal(listing(1, 10), 0, 1, 2, 3)
	_, target := part(t, pulled, 0, 1, 2, 3)
	added := source.Listing{Files: pulled.Files, Taken: time.Unix(20, 0)}

	must(t, c.Save(source.Target{}, added, ids))
	recalls(t, c, target, added)
	must(t, c.Save(branch, pulled, ids))
	recalls(t, c, target, pulled)
}

func TestContradictionReplacesTheCommit(t *testing.T) {
	c := open(t, t.TempDir())
	first, ids := seal(listing(1, 10), 0, 2)
	second := listing(1, 20)
	second.Files[2].Key.Size++
	must(t, c.Save(branch, first, ids))
	must(t, c.Save(branch, second, nil))
	recalls(t, c, branch, second)
	lacks(t, c, source.Target{ID: ids["model.bin"]})
}

func TestMalformedListingsAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*source.Listing){
		"no files":           func(l *source.Listing) { l.Files = nil },
		"no commit":          func(l *source.Listing) { l.Commit = "" },
		"no key":             func(l *source.Listing) { l.Files[0].Key = source.Key{} },
		"escaping path":      func(l *source.Listing) { l.Files[0].Path = "../a" },
		"another repository": func(l *source.Listing) { l.Repo = "org/other" },
		"impossible time":    func(l *source.Listing) { l.Taken = time.Unix(1<<40, 0) },
	} {
		l := listing(1, 10)
		spoil(&l)
		if err := open(t, t.TempDir()).Save(branch, l, nil); !errcode.Is(err, errcode.Invalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAllAndForget(t *testing.T) {
	c := open(t, t.TempDir())
	newest, ids := seal(listing(2, 20), 0, 1, 2, 3)
	_, release := part(t, newest, 0, 1, 2, 3)
	must(t, c.Save(branch, listing(1, 10), nil))
	must(t, c.Save(branch, newest, ids))

	items := slices.Collect(open(t, c.dir).All())
	if len(items) != 2 || items[0].ID != release.ID || !slices.Equal(items[0].Revisions, []string{"main"}) ||
		!items[1].ID.IsZero() || items[1].Revisions != nil {
		t.Fatalf("got %+v", items)
	}
	must(t, c.Forget(items[0]))
	must(t, c.Forget(items[0]))
	lacks(t, c, release)
	recalls(t, c, branch, listing(1, 10))

	for item := range c.All() {
		must(t, c.Forget(item))
	}
	lacks(t, c, branch)
	must(t, c.Save(branch, newest, ids))
	recalls(t, c, release, newest)
}

func TestConcurrentSavesLoseNoRoot(t *testing.T) {
	c := open(t, t.TempDir())
	var group sync.WaitGroup
	for i := range 4 {
		group.Go(func() {
			l, ids := seal(listing(1, 10), i)
			if err := c.Save(branch, l, ids); err != nil {
				t.Error(err)
			}
			if _, ok := c.Search(source.Target{ID: ids[l.Files[i].Path]}, every); !ok {
				t.Errorf("file %d was not recalled", i)
			}
		})
	}
	group.Wait()
	whole, _ := seal(listing(1, 10), 0, 1, 2, 3)
	recalls(t, c, branch, whole)
}

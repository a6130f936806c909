package catalog

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// saved returns a catalog with one record, and that record's file.
func saved(t *testing.T) (*Catalog, string) {
	t.Helper()
	c := open(t, t.TempDir())
	must(t, c.Save(branch, listing(1, 10), nil))
	files, err := filepath.Glob(filepath.Join(c.dir, "*", "*"))
	must(t, err)
	return c, files[0]
}

func checksummed(text []byte) []byte { return fmt.Appendf(nil, "%x\n%s", sha256.Sum256(text), text) }

func TestRepeatedLookupWritesNothing(t *testing.T) {
	c, path := saved(t)
	before, err := os.Stat(path)
	must(t, err)
	must(t, c.Save(branch, listing(1, 30), nil))
	if after, err := os.Stat(path); err != nil || !os.SameFile(before, after) {
		t.Errorf("the record was rewritten (%v)", err)
	}

	// The later time still counts.
	must(t, c.Save(branch, listing(1, 15), nil))
	must(t, c.Save(branch, listing(2, 20), nil))
	if got, _ := c.Search(branch, every); got.Commit != listing(1, 0).Commit {
		t.Errorf("got commit %s", got.Commit)
	}
}

func TestEveryFlipAndCutIsNoticed(t *testing.T) {
	_, path := saved(t)
	file, err := os.ReadFile(path)
	must(t, err)
	for i := range file {
		_, cutErr := decode(file[:i])
		file[i] ^= 1 << (i % 8)
		_, flipErr := decode(file)
		file[i] ^= 1 << (i % 8)
		if cutErr == nil || flipErr == nil {
			t.Fatalf("damage at byte %d passed", i)
		}
	}
}

func TestAnAdditionsRecordOutlivesAnyFlip(t *testing.T) {
	r, err := newRecord(source.Target{}, listing(1, 10), nil)
	must(t, err)
	r.Added = true
	file := slices.Concat(encode(r)...)
	for i := range file {
		file[i] ^= 1
		if got, err := decode(file); err != nil || !same(got, r) {
			t.Fatalf("after a flip at %d: %v", i, err)
		}
		file[i] ^= 1
	}
}

func TestDamagedRecordIsRemovedAndLearntAgain(t *testing.T) {
	other, err := newRecord(branch, listing(2, 10), nil)
	must(t, err)
	for _, damage := range [][]byte{nil, make([]byte, 4096), checksummed([]byte("{}")), slices.Concat(encode(other)...)} {
		c, path := saved(t)
		must(t, os.WriteFile(path, damage, 0o600))
		must(t, os.WriteFile(filepath.Join(filepath.Dir(path), draftName), damage, 0o600))
		lacks(t, c, branch)
		lacks(t, c, source.Target{ID: manifest.Hash{1}})
		if _, err := os.Stat(path); !os.IsNotExist(err) {
			t.Errorf("the record is still there (%v)", err)
		}
		must(t, c.Save(branch, listing(1, 10), nil))
		recalls(t, c, branch, listing(1, 10))
	}
}

func TestNewerFormatIsLeftAlone(t *testing.T) {
	c, path := saved(t)
	must(t, os.WriteFile(path, checksummed([]byte(`{"listing":7,"format":2}`)), 0o600))
	lacks(t, c, branch)
	_, err := os.Stat(path)
	must(t, err)
}

func TestFailedSaveKeepsTheOldRecord(t *testing.T) {
	c, path := saved(t)
	must(t, os.MkdirAll(filepath.Join(filepath.Dir(path), draftName, "obstacle"), 0o700))
	l, ids := seal(listing(1, 10), 2)
	if err := c.Save(branch, l, ids); !errcode.Is(err, errcode.Disk) {
		t.Fatalf("got %v", err)
	}
	recalls(t, c, branch, listing(1, 10))
	must(t, os.RemoveAll(filepath.Join(filepath.Dir(path), draftName)))
	must(t, c.Save(branch, l, ids))
	recalls(t, c, branch, l)
}

func FuzzDecode(f *testing.F) {
	l, ids := seal(listing(1, 10), 0, 3)
	l.Private = true
	seed, err := newRecord(branch, l, ids)
	must(f, err)
	text, err := json.Marshal(seed)
	must(f, err)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		r, err := decode(checksummed(text))
		if err != nil {
			return
		}
		summarise(r)
		for _, r := range []record{r, r.merge(seed), seed.merge(r)} {
			if again, err := decode(slices.Concat(encode(r)...)); err != nil || !same(again, r) || again.address() != r.address() {
				t.Errorf("%+v did not survive the disk: %v", r, err)
			}
		}
	})
}

// BenchmarkRecall has 5,000 releases of 30 shards, in 500 repositories.
func BenchmarkRecall(b *testing.B) {
	c := open(b, b.TempDir())
	var named, identified source.Target
	for i := range 5000 {
		named = source.Target{Repo: fmt.Sprint("org/", i/10), Revision: "main"}
		l := source.Listing{Repo: named.Repo, Commit: fmt.Sprintf("%040x", i)}
		for shard := range 30 {
			digest := sha256.Sum256(fmt.Append(nil, i, shard))
			key := source.Key{Kind: source.SHA256, Digest: digest, Size: 5 << 30}
			l.Files = append(l.Files, source.Entry{Path: fmt.Sprintf("model-%05d.safetensors", shard), Key: key, Root: digest})
			identified.ID = manifest.FileID(key.Size, digest, digest)
		}
		must(b, c.Save(named, l, nil))
	}
	for name, target := range map[string]source.Target{"name": named, "identifier": identified} {
		for state, catalog := range map[string]func() *Catalog{
			"first": func() *Catalog { return open(b, c.dir) },
			"later": func() *Catalog { return c },
		} {
			b.Run(name+"/"+state, func(b *testing.B) {
				for b.Loop() {
					if _, ok := catalog().Search(target, every); !ok {
						b.Fatal("not recalled")
					}
				}
			})
		}
	}
}

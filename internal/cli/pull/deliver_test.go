package pull

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/fstest"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newSource makes a file that comes with no handoff.
func newSource(t *testing.T, text string, mode fs.FileMode) Source {
	path := filepath.Join(t.TempDir(), "sealed")
	check(t, os.WriteFile(path, []byte(text), mode))
	file, err := os.Open(path)
	check(t, err)
	t.Cleanup(func() { _ = file.Close() })
	info, err := file.Stat()
	check(t, err)
	key := source.Key{Kind: source.SHA256, Digest: sha256.Sum256([]byte(text)), Size: info.Size()}
	hasher := manifest.NewHasher()
	hasher.Write([]byte(text))
	version := storage.Version{Modified: info.ModTime(), Touched: vfs.ChangeTime(info)}
	return Source{File: file, Key: key, Size: info.Size(), ID: hasher.File().ID(), Version: version}
}

func wantDelivered(t *testing.T, dir string, want ...string) {
	t.Helper()
	var got []string
	check(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			text, _ := os.ReadFile(filepath.Join(dir, path))
			got = append(got, path+"="+string(text))
		}
		return err
	}))
	if !slices.Equal(got, want) {
		t.Fatalf("files are %.80q, want %.80q", got, want)
	}
}

func TestPlaceCreatesAndReplaces(t *testing.T) {
	for mode, methods := range map[fs.FileMode][]Method{0o444: {HardLink, Present}, 0o644: {Copy, Present}} {
		dir := filepath.Join(t.TempDir(), "new", "folder")
		for _, text := range []string{"first", "", strings.Repeat("long", 300_000)} {
			src := newSource(t, text, mode)
			for _, want := range methods {
				src.Linkable = true // Even so, a file that can be written to is copied.
				src.Handoff = filepath.Join(t.TempDir(), "link")
				check(t, os.Link(src.File.Name(), src.Handoff))
				got, err := Place(t.Context(), src, dir, "a/b/weights")
				if check(t, err); got != want && got != Reflink {
					t.Errorf("placed by %q, want %q", got, want)
				}
				wantDelivered(t, dir, "a/b/weights="+text)
			}
		}
	}
}

func TestPlaceLinksOnlyWhatIsLinkableAndHandedOff(t *testing.T) {
	for _, linkable := range []bool{false, true} {
		src, dir := newSource(t, "weights", 0o444), t.TempDir()
		check(t, os.Link(src.File.Name(), filepath.Join(dir, "a"))) // Somebody else has linked it.
		src.Linkable = linkable
		name := "b"
		if !linkable {
			src.Handoff = filepath.Join(t.TempDir(), "link")
			check(t, os.Link(src.File.Name(), src.Handoff))
			name = "a"
		}
		got, err := Place(t.Context(), src, dir, name)
		if check(t, err); got != Copy && got != Reflink {
			t.Errorf("linkable: %v; placed by %q", linkable, got)
		}
	}
}

func TestReadersSeeOnlyWholeFiles(t *testing.T) {
	dir := t.TempDir()
	texts := []string{strings.Repeat("a", 2<<20), strings.Repeat("b", 3<<20)}
	placing, done := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	defer reader.Wait()
	defer done()
	reader.Go(func() {
		for seen := false; placing.Err() == nil; {
			got, err := os.ReadFile(filepath.Join(dir, "weights"))
			if seen = seen || err == nil; seen && !slices.Contains(texts, string(got)) {
				t.Errorf("read %d bytes (%v)", len(got), err)
				return
			}
		}
	})
	for i := range 6 {
		_, err := Place(t.Context(), newSource(t, texts[i%2], 0o644), dir, "weights")
		check(t, err)
	}
}

func TestPlaceStaysInside(t *testing.T) {
	outside, dir, src := t.TempDir(), t.TempDir(), newSource(t, "new", 0o444)
	check(t, os.WriteFile(filepath.Join(outside, "victim"), []byte("old"), 0o644))
	check(t, os.Symlink(outside, filepath.Join(dir, "out")))
	check(t, os.Symlink(".", filepath.Join(dir, "self")))
	check(t, os.Symlink(filepath.Join(outside, "victim"), filepath.Join(dir, "link")))
	check(t, os.Mkdir(filepath.Join(dir, "folder"), 0o755))
	for _, path := range []string{"", ".", "../x", "a/../../x", outside + "/x", "out/victim", "self/x", "folder", "nul\x00"} {
		if _, err := Place(t.Context(), src, dir, path); !errcode.Is(err, errcode.Invalid) && !errcode.Is(err, errcode.Disk) {
			t.Errorf("placing %q: %v", path, err)
		}
	}
	_, err := Place(t.Context(), src, dir, "link") // replaced, not followed
	check(t, err)
	wantDelivered(t, dir, "link=new")
	wantDelivered(t, outside, "victim=old")
}

// meddler is a context that acts whenever a copy checks on it.
type meddler struct {
	context.Context
	act func() error
}

func (m meddler) Err() error { return m.act() }

func TestAnInterruptedCopyLeavesNothing(t *testing.T) {
	dir, src := t.TempDir(), newSource(t, "text", 0o644)
	if method, _ := Place(t.Context(), src, t.TempDir(), "weights"); method != Copy {
		t.Skipf("this filesystem delivers by %s", method)
	}
	_, err := Place(meddler{t.Context(), func() error { return context.Canceled }}, src, dir, "weights")
	if !errors.Is(err, context.Canceled) {
		t.Errorf("when cancelled: %v", err)
	}
	_, err = Place(meddler{t.Context(), func() error {
		return errors.Join(os.WriteFile(src.File.Name(), []byte("edit"), 0), os.Chtimes(src.File.Name(), src.Modified, src.Modified.Add(1e9)))
	}}, src, dir, "weights")
	if !errors.Is(err, ErrChanged) {
		t.Errorf("when changed during the copy: %v", err)
	}
	if _, err = Place(t.Context(), src, dir, "weights"); !errors.Is(err, ErrChanged) {
		t.Errorf("when changed before the copy: %v", err)
	}
	wantDelivered(t, dir)
}

func TestAWriteThatHidesItsTimeIsNeverDelivered(t *testing.T) {
	for _, alreadyThere := range []bool{false, true} {
		dir, src := t.TempDir(), newSource(t, "text", 0o644)
		vfstest.Forge(t, src.File.Name())
		if alreadyThere {
			wrong, _ := os.ReadFile(src.File.Name())
			check(t, os.WriteFile(filepath.Join(dir, "weights"), wrong, 0o644))
		}
		if method, err := Place(t.Context(), src, dir, "weights"); !errors.Is(err, ErrChanged) {
			t.Errorf("placed by %q (%v)", method, err)
		}
	}
}

func TestEveryCopyIsHashed(t *testing.T) {
	src := newSource(t, "text", 0o644)
	right := src.ID
	expect := func(when string) {
		for id, want := range map[manifest.Hash]error{right: nil, {1}: ErrChanged} {
			src.ID = id
			if _, err := Place(t.Context(), src, t.TempDir(), "weights"); !errors.Is(err, want) {
				t.Errorf("%s: got %v, want %v", when, err, want)
			}
		}
	}
	expect("untouched")
	src.Touched = src.Touched.Add(-1)
	src.Handoff = filepath.Join(t.TempDir(), "link")
	check(t, os.Link(src.File.Name(), src.Handoff))
	expect("touched, with a handoff")
	check(t, os.Remove(src.Handoff))
	expect("touched, and with no handoff")
}

// folding is a disk that ignores case.
type folding struct{ files fstest.MapFS }

func (f folding) Open(name string) (fs.File, error) { return f.files.Open(strings.ToLower(name)) }

func TestMergedNamesAreRefused(t *testing.T) {
	files := fstest.MapFS{"readme": {}, "é": {}}
	for name, merged := range map[string]bool{"readme": false, "README": true, "ReadMe": true, "é": false, "É": true} {
		if err := (&spelling{dir: folding{files}}).check(name); (err != nil) != merged {
			t.Errorf("%q: %v", name, err)
		}
	}
	check(t, (&spelling{dir: fstest.MapFS{"readme": {}, "README": {}}}).check("README"))
}

func TestCheck(t *testing.T) {
	dir := t.TempDir()
	check(t, CheckPaths(filepath.Join(dir, "not", "yet")))
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		t.Errorf("left behind: %v", entries)
	}
	file := newSource(t, "", 0o644).File.Name()
	for _, bad := range []string{file, filepath.Join(file, "below"), "/proc/kettle"} {
		if err := CheckPaths(bad); !errcode.Is(err, errcode.Disk) {
			t.Errorf("%s: %v", bad, err)
		}
	}
}

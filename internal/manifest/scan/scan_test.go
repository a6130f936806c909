package scan

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

func must(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// create writes a file of random bytes, and returns its manifest as a single
// goroutine computes it.
func create(t rapid.TB, path string, size int) manifest.File {
	t.Helper()
	content := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	must(t, os.MkdirAll(filepath.Dir(path), 0o755))
	must(t, os.WriteFile(path, content, 0o644))
	h := manifest.NewHasher()
	h.Write(content)
	return h.File()
}

func sameManifest(t rapid.TB, got, want manifest.Manifest) {
	t.Helper()
	if !bytes.Equal(got.Encode(), want.Encode()) {
		t.Fatalf("got %.300q, want %.300q", got.Encode(), want.Encode())
	}
}

func TestOnlyContentAndPathsMatter(t *testing.T) {
	scratch := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		folder, err := os.MkdirTemp(scratch, "")
		must(t, err)
		defer os.RemoveAll(folder)
		must(t, os.MkdirAll(folder+"/empty/bad\\name", 0o700))
		create(t, folder+"/a/.cache/blobs/ignored", 1)
		opts := Options{Workers: rapid.IntRange(0, 200).Draw(t, "workers")}

		var files []manifest.ReleaseFile
		paths := rapid.Permutation([]string{"a/b", "a-b", "a.b", "a/c/d", ".x"}).Draw(t, "order of creation")
		for _, path := range paths[:rapid.IntRange(1, len(paths)).Draw(t, "files")] {
			location := filepath.Join(folder, path)
			want := create(t, location, max(0, chunkLength/2*rapid.IntRange(0, 7).Draw(t, "halves")+rapid.IntRange(-1, 1).Draw(t, "extra")))
			files = append(files, want.At(path))

			when := time.Unix(rapid.Int64Range(0, 1<<31).Draw(t, "time"), 0)
			must(t, os.Chtimes(location, when, when))
			must(t, os.Chmod(location, 0o400|fs.FileMode(rapid.IntRange(0, 0o777).Draw(t, "mode"))))
			if rapid.Bool().Draw(t, "linked") {
				blob := folder + "/a/.cache/blobs/" + filepath.Base(path)
				must(t, errors.Join(os.Rename(location, blob), os.Symlink(blob, location)))
			}
			got, err := Path(t.Context(), location, opts)
			must(t, err)
			sameManifest(t, got, want)
		}
		want, err := manifest.NewRelease(files)
		must(t, err)
		got, err := Path(t.Context(), folder, opts)
		must(t, err)
		sameManifest(t, got, want)
	})
}

// largeSize is more than can be in flight, so the end is unread when the first
// bytes are reported.
const largeSize = (maxWindow + 8) * chunkLength

// meddle returns options that call f once, when the first bytes have been hashed.
func meddle(f func()) Options {
	called := false
	return Options{Progress: func(done, _ int64) {
		if done > 0 && !called {
			called = true
			f()
		}
	}}
}

func overwrite(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte("new"), offset)
	return errors.Join(err, file.Close())
}

// awaitTick waits until the filesystem's coarse clock has passed every earlier write.
func awaitTick(t *testing.T) {
	t.Helper()
	probe := filepath.Join(t.TempDir(), "probe")
	stamp := func() int64 {
		create(t, probe, 1)
		entry, err := examine(probe, "")
		must(t, err)
		return entry.changed
	}
	for first := stamp(); stamp() == first; {
		time.Sleep(time.Millisecond)
	}
}

func TestAFileThatChangesIsRefused(t *testing.T) {
	then := time.Unix(1e9, 0)
	for name, change := range map[string]func(path string) error{
		"overwritten":            func(path string) error { return overwrite(path, 0) },
		"overwritten, disguised": func(path string) error { return errors.Join(overwrite(path, 0), os.Chtimes(path, then, then)) },
		"extended":               func(path string) error { return overwrite(path, largeSize) },
		"truncated":              func(path string) error { return os.Truncate(path, 1) },
		"removed":                os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "shard")
			create(t, path, 0)
			must(t, errors.Join(os.Truncate(path, largeSize), os.Chtimes(path, then, then)))
			awaitTick(t)
			_, err := File(t.Context(), path, meddle(func() { must(t, change(path)) }))
			wantChanged(t, err, path)
		})
	}
}

func TestANewLinkIsNotAChange(t *testing.T) {
	for _, target := range []string{"shard", "."} {
		folder := t.TempDir()
		path := filepath.Join(folder, "shard")
		create(t, path, largeSize)
		want, err := Path(t.Context(), filepath.Join(folder, target), Options{})
		must(t, err)
		awaitTick(t)
		link := func() { must(t, os.Link(path, filepath.Join(t.TempDir(), "link"))) }
		got, err := Path(t.Context(), filepath.Join(folder, target), meddle(link))
		must(t, err)
		if got.ID() != want.ID() {
			t.Errorf("%s: got %v, want %v", target, got.ID(), want.ID())
		}
	}
}

func TestANewLinkDoesNotHideAWrite(t *testing.T) {
	folder := t.TempDir()
	first := filepath.Join(folder, "first")
	create(t, first, 3)
	create(t, filepath.Join(folder, "last"), 1)
	then := time.Unix(1e9, 0)
	must(t, os.Chtimes(first, then, then))
	awaitTick(t)
	_, err := Release(t.Context(), folder, Options{Progress: func(done, total int64) {
		if done == total {
			must(t, errors.Join(overwrite(first, 0), os.Chtimes(first, then, then)))
			must(t, os.Link(first, filepath.Join(t.TempDir(), "link")))
		}
	}})
	wantChanged(t, err, first)
}

func TestAFolderThatChangesIsRefused(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"a": func(path string) error { return overwrite(path, 1) },
		"b": func(path string) error { return os.WriteFile(path, nil, 0o644) },
		"c": os.Remove,
		"z": func(path string) error { return os.WriteFile(path, nil, 0o644) },
	} {
		folder := t.TempDir()
		for _, name := range []string{"a", "c", "last"} {
			create(t, filepath.Join(folder, name), 1)
		}
		// By the last byte, the earlier files have passed their own checks.
		_, err := Release(t.Context(), folder, Options{Progress: func(done, total int64) {
			if done == total {
				must(t, change(filepath.Join(folder, name)))
			}
		}})
		wantChanged(t, err, filepath.Join(folder, name))
	}
}

func TestAFileThatMisreportsItsSizeIsRefused(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has /proc")
	}
	_, err := File(t.Context(), "/proc/self/status", Options{})
	wantChanged(t, err, "/proc/self/status")
}

func wantChanged(t *testing.T, err error, path string) {
	t.Helper()
	if !errors.Is(err, ErrChanged) || !strings.Contains(err.Error(), path+`"`) {
		t.Errorf("got %v, want it to say that %s changed", err, path)
	}
}

func TestCancellingStopsAScanInBoundedMemory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sparse")
	create(t, path, 0)
	must(t, os.Truncate(path, 1<<40))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := File(ctx, path, Options{Workers: 1000, Progress: func(done, _ int64) {
		if done >= 256<<20 {
			cancel()
		}
	}})
	runtime.ReadMemStats(&after)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v, want it cancelled", err)
	}
	if used := after.TotalAlloc - before.TotalAlloc; used > 96<<20 {
		t.Errorf("hashing 256 MiB allocated %d MiB", used>>20)
	}
}

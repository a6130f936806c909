package vfs_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// mapForWriting leaves no descriptor open.
func mapForWriting(t *testing.T, path string) []byte {
	file := must(os.OpenFile(path, os.O_RDWR, 0))(t)
	defer file.Close()
	return must(unix.Mmap(int(file.Fd()), 0, 4096, unix.PROT_WRITE, unix.MAP_SHARED))(t)
}

func TestAWriteWatchSeesEveryWayToWrite(t *testing.T) {
	// Each case runs before the watch begins, and what it returns runs meanwhile.
	cases := map[string]func(t *testing.T, path string) (meanwhile func() error){
		"nobody": func(_ *testing.T, path string) func() error {
			return func() error { _, err := os.ReadFile(path); return err }
		},
		"a writer that comes and goes": func(_ *testing.T, path string) func() error {
			return func() error { return os.WriteFile(path, make([]byte, 4096), 0o600) }
		},
		"a truncation by name": func(_ *testing.T, path string) func() error {
			return func() error { return os.Truncate(path, 0) }
		},
		"an earlier mapping that stays": func(t *testing.T, path string) func() error {
			mapped := mapForWriting(t, path)
			t.Cleanup(func() { _ = unix.Munmap(mapped) })
			return func() error { mapped[0]++; return nil }
		},
		"an earlier mapping that goes": func(t *testing.T, path string) func() error {
			mapped := mapForWriting(t, path)
			return func() error { mapped[0]++; return unix.Munmap(mapped) }
		},
		"another file in its place": func(t *testing.T, path string) func() error {
			if err := os.WriteFile(path+".new", make([]byte, 4096), 0o600); err != nil {
				t.Fatal(err)
			}
			return func() error {
				return unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, path+".new", unix.RENAME_EXCHANGE)
			}
		},
	}
	for name, prepare := range cases {
		t.Run(name, func(t *testing.T) {
			folder := must(os.MkdirTemp("/dev/shm", "kettle-test-"))(t)
			defer os.RemoveAll(folder)
			path := filepath.Join(folder, "weights")
			if err := os.WriteFile(path, make([]byte, 4096), 0o600); err != nil {
				t.Fatal(err)
			}
			meanwhile, first := prepare(t, path), must(os.Open(path))(t)
			defer first.Close()
			var watch vfs.WriteWatch
			defer watch.Close()
			watch.Add(7, first)
			if err := meanwhile(); err != nil {
				t.Fatal(err)
			}
			last := must(os.Open(path))(t)
			defer last.Close()
			if untouched := watch.Untouched(7, last); untouched != (name == "nobody") {
				t.Errorf("untouched is %v", untouched)
			}
			if watch.Untouched(8, last) {
				t.Error("it vouches for a file that it was not watching")
			}
		})
	}
}

func TestAWriteWatchDoesNotVouchForAMemfd(t *testing.T) {
	fd := must(unix.MemfdCreate("weights", unix.MFD_CLOEXEC))(t)
	defer unix.Close(fd)
	file := must(os.Open("/proc/self/fd/" + strconv.Itoa(fd)))(t)
	defer file.Close()
	var watch vfs.WriteWatch
	defer watch.Close()
	if watch.Add(0, file); watch.Untouched(0, file) {
		t.Error("it vouches for a file whose first descriptor can be mapped unseen")
	}
}

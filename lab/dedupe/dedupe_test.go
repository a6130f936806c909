package dedupe

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func randomBytes(t *testing.T, n int) []byte {
	seed := rand.Uint64()
	t.Log("seed", seed)
	data, random := make([]byte, n), rand.NewPCG(seed, 0)
	for i := range data {
		data[i] = byte(random.Uint64())
	}
	return data
}

// enter mounts a volume, and makes it the working folder. No package can give a
// kernel FUSE, so these tests skip without it even in CI; inode_test.go needs none.
func enter(t *testing.T, size int64) {
	t.Helper()
	if err := Available(); err != nil {
		t.Skip(err)
	}
	dir := t.TempDir()
	server, err := Mount(dir, size)
	must(t, err)
	t.Cleanup(func() { // Only force ends the copies of the mount that other namespaces have taken meanwhile.
		must(t, syscall.Unmount(dir, syscall.MNT_FORCE|syscall.MNT_DETACH))
		server.Wait()
	})
	t.Chdir(dir)
}

func TestHoldsManyCopiesAndKeepsTheirDifferences(t *testing.T) {
	const size, copies = 16 * blockSize, 32
	enter(t, size+copies*blockSize)
	data := randomBytes(t, size)
	version := func(i int) []byte {
		v := bytes.Clone(data)
		v[size/2+1] = byte(i)
		return v
	}
	var writers errgroup.Group
	for i := range copies {
		writers.Go(func() error { return os.WriteFile(fmt.Sprint(i), version(i), 0o444) })
	}
	must(t, writers.Wait())
	if err := os.WriteFile("other", randomBytes(t, size), 0o444); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("writing beyond the size: %v", err)
	}
	for i := range copies {
		if got, err := os.ReadFile(fmt.Sprint(i)); !bytes.Equal(got, version(i)) {
			t.Errorf("copy %d changed (%v)", i, err)
		}
	}
}

func stat(t *testing.T, name string) syscall.Stat_t {
	t.Helper()
	var s syscall.Stat_t
	must(t, syscall.Stat(name, &s))
	return s
}

// A node notices changes from outside by an inode's change time.
func TestEveryChangeMovesTheChangeTime(t *testing.T) {
	enter(t, 0)
	file, err := os.Create("file")
	must(t, err)
	defer file.Close()
	for i, change := range []func() error{
		func() error { _, err := file.WriteString("text"); return err },
		func() error { return file.Truncate(2) },
		func() error { return file.Chmod(0o444) },
		func() error { return os.Link("file", "link") },
		func() error { return os.Rename("link", "moved") },
		func() error { return os.Remove("moved") },
	} {
		before := stat(t, "file")
		must(t, errors.Join(file.Sync(), change()))
		if after := stat(t, "file"); after.Ctim == before.Ctim || after.Ino != before.Ino {
			t.Errorf("change %d: from %+v to %+v", i, before, after)
		}
	}
}

func TestAFileLastsWhileItHasANameOrIsOpen(t *testing.T) {
	enter(t, 0)
	must(t, errors.Join(os.Mkdir("folder", 0o755), os.WriteFile("a", []byte("old"), 0o444), os.Link("a", "folder/b")))
	must(t, errors.Join(os.WriteFile("new", nil, 0o644), os.Rename("new", "a")))
	if links := stat(t, "folder/b").Nlink; links != 1 {
		t.Errorf("%d links", links)
	}
	if err := os.Remove("folder"); !errors.Is(err, syscall.ENOTEMPTY) {
		t.Errorf("removing a folder with a file in it: %v", err)
	}
	file, err := os.Open("folder/b")
	must(t, err)
	defer file.Close()
	must(t, os.RemoveAll("folder"))
	if text, err := io.ReadAll(file); string(text) != "old" {
		t.Errorf("read %q, %v", text, err)
	}
}

// The kernel finds a socket by its inode's number, which any answer may overwrite.
func TestASocketSurvivesAChangeOfMode(t *testing.T) {
	enter(t, 0)
	listener, err := net.Listen("unix", "socket")
	must(t, err)
	defer listener.Close()
	must(t, os.Chmod("socket", 0o666))
	conn, err := net.Dial("unix", "socket")
	must(t, err)
	must(t, conn.Close())
}

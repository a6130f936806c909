package vfs_test

import (
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A memfd stands for the files whose writers the kernel does not count.
func TestWritersAreFoundAmongTheProcessesIfNoLeaseCanTell(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fd, err := unix.MemfdCreate("weights", unix.MFD_CLOEXEC)
	check(err)
	check(unix.Ftruncate(fd, 1))
	reader, err := os.Open("/proc/self/fd/" + strconv.Itoa(fd))
	check(err)
	defer reader.Close()
	want := func(writer bool, when string) {
		t.Helper()
		if new(vfs.Writers).Has(reader) != writer {
			t.Errorf("%s, a writer is found: %v", when, !writer)
		}
	}
	want(true, "with a descriptor")
	mapping, err := unix.Mmap(fd, 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
	check(err)
	check(unix.Close(fd))
	want(true, "with a mapping")
	check(unix.Munmap(mapping))
	want(false, "with a reader")
}

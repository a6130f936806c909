package vfs

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestHolesOnTmpfsOutlastAMappedRead(t *testing.T) {
	const size = 4 << 20
	fd, err := unix.MemfdCreate("weights", unix.MFD_CLOEXEC) // It is a file on tmpfs.
	if err != nil {
		t.Fatal(err)
	}
	file := os.NewFile(uintptr(fd), "weights")
	defer file.Close()
	if err := file.Truncate(size); err != nil || !HasHoles(file, size) {
		t.Fatalf("a file that was never filled has no holes: %v", err)
	}
	mapping, err := unix.Mmap(fd, 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	if slices.Max(mapping) != 0 || unix.Munmap(mapping) != nil {
		t.Fatal("the holes were not read as zeros")
	}
	for _, filled := range []int{0, size / 4, size - 4096, size} {
		if _, err := file.WriteAt(bytes.Repeat([]byte{1}, filled), 0); err != nil {
			t.Fatal(err)
		}
		if unfilled := HasHoles(file, size) || MayHaveHadHoles(file, size); unfilled != (filled < size) {
			t.Errorf("with %d bytes written, that the file is unfilled is %v", filled, unfilled)
		}
	}
}

package scratch

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/lab/dedupe"
)

func TestVolumeHoldsMoreThanItsSize(t *testing.T) {
	const size, copies = 320 << 20, 24
	dir, err := New(t.TempDir())
	must(t, err)
	defer func() { must(t, dir.Close()) }()
	if _, err := exec.LookPath("mkfs.xfs"); err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	}
	if err := dir.Deduplicate(t.Context(), size, 0); err != nil {
		t.Skip(err) // containers seldom have loop devices
	}
	empty, _, err := Space(dir.disks)
	must(t, err)

	content := make([]byte, 4*dedupe.BlockSize)
	_, _ = rand.Read(content)
	// The copies differ in one byte, which no fingerprint covers.
	const odd = dedupe.BlockSize / 2
	var paths []string
	for i := range copies {
		disk, err := dir.Disk(fmt.Sprint("a-", i), false)
		must(t, err)
		content[odd] = byte(i)
		paths = append(paths, disk.Folder("file"))
		must(t, os.WriteFile(paths[i], content, 0o444))
		if i%6 == 5 {
			awaitSpace(t, dir.disks, empty-8*int64(len(content)))
		}
	}
	for i, path := range paths {
		content[odd] = byte(i)
		if got, err := os.ReadFile(path); !bytes.Equal(got, content) {
			t.Fatalf("copy %d changed (%v)", i, err)
		}
	}
}

func awaitSpace(t *testing.T, dir string, want int64) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		free, _, err := Space(dir)
		must(t, err)
		if free >= want {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are free, want %d", free, want)
		}
	}
}

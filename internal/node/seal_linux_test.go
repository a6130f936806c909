package node_test

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/lab/hub"
)

// A second write to a page that is dirty already moves no time, just as decay moves none.
func TestAChangeThatMovesNoTimeIsFoundByTheNextPull(t *testing.T) {
	t.Parallel()
	site := startSite(t, repo(hub.File{Path: "weights.bin", Size: mib}), 1)
	n := site.nodes[0]
	n.pull(model, 1)
	data, key := site.content("weights.bin")
	path := filepath.Join(n.cfg.Data, "store", "content", key.String()+".sealed")
	if err := os.Chmod(path, 0o600); err != nil {
		t.Fatal(err)
	}
	file := must(os.OpenFile(path, os.O_RDWR, 0))
	mapping := must(unix.Mmap(int(file.Fd()), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	defer func() {
		if err := errors.Join(unix.Munmap(mapping), file.Close()); err != nil {
			t.Error(err)
		}
	}()
	mapping[0] = data[0]
	n.pull(model, 1)
	mapping[0]++
	if sum := sha256.Sum256(data); n.pull(model, 1).sums["weights.bin"] != hex.EncodeToString(sum[:]) {
		t.Error("the change was delivered")
	}
}

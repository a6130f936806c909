package node_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// FuzzDataFolder damages one of the files that a stopped node has left, whichever those are. The node must then start
// and deliver the hub's bytes. Only a store that claims to be of another format may keep it from starting.
func FuzzDataFolder(f *testing.F) {
	for file := range uint8(10) {
		f.Add(file, uint16(0), []byte("null"), true)
		f.Add(file, uint16(70), []byte{0xff, 0, '9'}, false)
	}
	content := repo(hub.File{Path: "config.json", Size: 100, Plain: true}, hub.File{Path: "a.bin", Size: 300 << 10})
	content.Sites = []hub.Site{{Name: siteName}}
	origin := must(hub.Start(content))
	f.Cleanup(origin.Close)

	f.Fuzz(func(t *testing.T, file uint8, offset uint16, damage []byte, truncate bool) {
		n := &testNode{site: &testSite{t: t, hub: origin}, cfg: node.Config{Data: t.TempDir(), Hub: origin.URL(siteName)}}
		n.start()
		n.pull(model, 2)
		eventually(t, "the release is listed, and can be pinned", func() bool {
			_, err := n.Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{model}}, inventory.Caller{Operator: true})
			return err == nil
		})
		n.stop()

		paths := filesUnder(n.cfg.Data)
		path := paths[int(file)%len(paths)]
		t.Log("damaging", path)
		overwrite(t, path, int(offset), damage, truncate)

		if filepath.Base(path) == "format" && slices.Contains(damage, ' ') {
			return // It may spell out another version.
		}
		n.start()
		n.pull(model, 2)
		for _, action := range []inventory.Action{inventory.List, inventory.Verify, inventory.Collect} {
			// Pins cannot be learnt again, so damage to them is reported and not passed over.
			_, err := n.Manage(t.Context(), inventory.Request{Action: action}, inventory.Caller{Operator: true})
			if err != nil && (filepath.Base(path) != "pins" || !errcode.Is(err, errcode.Disk)) {
				t.Errorf("%s: %v", action, err)
			}
		}
	})
}

func filesUnder(dir string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// overwrite puts bytes into a file at an offset, and may end the file after them.
func overwrite(t *testing.T, path string, offset int, damage []byte, truncate bool) {
	text := must(os.ReadFile(path))
	offset %= len(text) + 1
	rest := text[min(offset+len(damage), len(text)):]
	if truncate {
		rest = nil
	}
	if err := os.Chmod(path, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, slices.Concat(text[:offset], damage, rest), 0o600); err != nil {
		t.Fatal(err)
	}
}

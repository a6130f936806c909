package names

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A keeper whose promise was deleted while it was stopped would look like a machine that has only cached the release, and could evict
// the last copy. So each promise has receipts: files with the same name, which have its binding. One lies in the store, and so outlasts
// whatever the release's files do.
//
// Receipts are not synced, and errors in writing them are ignored. A missing receipt is written at the next start, an empty one takes
// its binding from the table, and a stale one costs a spare copy, which the coordinator trims.
var receiptFolders = []string{"names/receipts", "store/receipts"}

func (c *copies) receiptPaths(key uint64) (paths []string) {
	for _, folder := range receiptFolders {
		paths = append(paths, filepath.Join(c.service.cfg.Data, folder, fmt.Sprintf("%016x", key)))
	}
	return paths
}

func (c *copies) writeReceipts(key uint64, b wire.Binding) {
	text, _ := json.Marshal(b) // It never fails.
	for _, path := range c.receiptPaths(key) {
		_ = os.Mkdir(filepath.Dir(path), 0o700)
		_ = os.WriteFile(path, text, 0o600)
	}
}

func (c *copies) removeReceipts(key uint64) {
	for _, path := range c.receiptPaths(key) {
		_ = os.Remove(path)
	}
}

// readReceipts returns the bindings of those receipts for a key that are intact.
func (c *copies) readReceipts(key uint64) (bindings []wire.Binding) {
	for _, path := range c.receiptPaths(key) {
		var b wire.Binding
		if text, _ := os.ReadFile(path); json.Unmarshal(text, &b) == nil && b.Valid() && b.Sequence > 0 && registry.CopyKey(b) == key {
			bindings = append(bindings, b)
		}
	}
	return bindings
}

// restorePromises goes on keeping each live release that has a receipt and no record, and writes the missing receipts.
// It runs once, after the first load and before anything can be evicted.
func (c *copies) restorePromises() {
	for _, folder := range receiptFolders {
		receipts, _ := os.ReadDir(filepath.Join(c.service.cfg.Data, folder))
		for _, receipt := range receipts {
			if key, err := strconv.ParseUint(receipt.Name(), 16, 64); err == nil && c.byKey[key] == nil && !c.restorePromise(key) {
				c.removeReceipts(key)
			}
		}
	}
	for key, k := range c.byKey {
		if c.promises.Saved(key) && len(c.readReceipts(key)) < len(receiptFolders) {
			c.writeReceipts(key, k.binding)
		}
	}
}

// restorePromise rebuilds a promise, and reports whether its release is live. If the catalog has lost the list of files too, nothing
// is removed until another machine has supplied that.
func (c *copies) restorePromise(key uint64) bool {
	s := c.service
	if _, bound := s.binding(key); !bound {
		s.learn(c.readReceipts(key)...)
	}
	b, bound := s.binding(key)
	if !bound || !b.Live() {
		return false
	}
	s.cfg.Log.Warn("the record of a published copy is missing, and will be written again", "name", b)
	if files := s.host.CatalogFiles(b); files != nil {
		c.promises.Restore(key, promise{b, files})
	} else {
		c.promises.RestoreUnknown(key, fmt.Errorf("the record of %s is missing", b))
	}
	c.byKey[key] = &keptCopy{binding: b, relied: true}
	return true
}

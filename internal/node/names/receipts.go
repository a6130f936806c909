package names

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

// A keeper whose promise was deleted while it was stopped would look like a machine that has only cached the release, and could evict
// the last copy. So each promise has a receipt: an empty file with the same name, in another folder.
//
// Receipts are not synced, and errors in writing them are ignored. A missing receipt is written at the next start, and a stale one
// costs a spare copy, which the coordinator trims.
const receiptFolder = "names/receipts"

func (c *copies) receiptPath(key uint64) string {
	return filepath.Join(c.service.cfg.Data, receiptFolder, fmt.Sprintf("%016x", key))
}

func (c *copies) writeReceipt(key uint64) {
	path := c.receiptPath(key)
	_ = os.Mkdir(filepath.Dir(path), 0o700)
	_ = os.WriteFile(path, nil, 0o600)
}

func (c *copies) removeReceipt(key uint64) { _ = os.Remove(c.receiptPath(key)) }

// restorePromises goes on keeping each live release that has a receipt and no record, and writes the missing receipts.
// It runs once, after the first load and before anything can be evicted.
func (c *copies) restorePromises() {
	receipts, _ := os.ReadDir(filepath.Join(c.service.cfg.Data, receiptFolder))
	hasReceipt := map[uint64]bool{}
	for _, receipt := range receipts {
		if key, err := strconv.ParseUint(receipt.Name(), 16, 64); err == nil {
			hasReceipt[key] = true
		}
	}
	for key := range hasReceipt {
		if c.byKey[key] == nil && !c.restorePromise(key) {
			c.removeReceipt(key)
		}
	}
	for key := range c.byKey {
		if !hasReceipt[key] && c.promises.Saved(key) {
			c.writeReceipt(key)
		}
	}
}

// restorePromise rebuilds a promise from the table and the catalog, and reports whether those have the release.
func (c *copies) restorePromise(key uint64) bool {
	b, bound := c.service.binding(key)
	if !bound || !b.Live() {
		return false
	}
	files := c.service.host.CatalogFiles(b)
	if files == nil {
		return false
	}
	c.service.cfg.Log.Warn("the record of a published copy is missing, and will be written again", "name", b)
	c.promises.Restore(key, promise{b, files})
	c.byKey[key] = &keptCopy{binding: b, relied: true}
	return true
}

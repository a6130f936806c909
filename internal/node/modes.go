package node

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/kettle-swarm/kettle/internal/storage/hold"
)

// forUsers are the only parts of a data folder that other users' commands need. The store's own parts are judged one by one.
var forUsers = []string{"control.sock", "handoff", hold.Folder, "store"}

// closeSecrets takes other users' access away from the rest, which may have private files, their names or a password. Those are made
// like that, but a backup may have been restored without its modes. Unless some part shows that, it changes nothing, since the folder may have an operator's files too.
func closeSecrets(cfg Config) {
	if !slices.ContainsFunc([]string{"store/content", "store/secret", "catalog", "marks", "access", "names", "kept", "orders", "deliveries"}, func(name string) bool {
		info, err := os.Stat(filepath.Join(cfg.Data, name))
		return err == nil && info.Mode()&0o077 != 0
	}) {
		return
	}
	for _, dir := range []string{".", "store"} {
		entries, _ := os.ReadDir(filepath.Join(cfg.Data, dir)) // The store has just been opened.
		for _, e := range entries {
			name := filepath.Join(dir, e.Name())
			path := filepath.Join(cfg.Data, name)
			if info, err := os.Stat(path); err == nil && info.Mode()&0o077 != 0 && !slices.Contains(forUsers, name) {
				if err := os.Chmod(path, info.Mode()&^0o077); err != nil {
					cfg.Log.Warn("other users can read private files, or their names", "error", err)
				}
			}
		}
	}
}

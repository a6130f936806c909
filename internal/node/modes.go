package node

import (
	"os"
	"path/filepath"
)

// closeSecrets takes other users' access away from the parts of a data folder that have private files, or their names. They are made
// like that, but a backup may have been restored without its modes.
func closeSecrets(cfg Config) {
	for _, name := range []string{"store/content", "catalog", "marks", "access", "names", "kept", "deliveries"} {
		path := filepath.Join(cfg.Data, name)
		if info, err := os.Stat(path); err == nil && info.Mode()&0o077 != 0 {
			if err := os.Chmod(path, info.Mode()&^0o077); err != nil {
				cfg.Log.Warn("other users can read private files, or their names", "error", err)
			}
		}
	}
}

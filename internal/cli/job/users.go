package job

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/api/hfproxy"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// openPublic lets a job of root's that changes its user read the public releases in its cache. Private ones stay closed, and so does any
// other repository that it downloads, which may be private. No other user can write. After an error the whole cache is still closed.
func openPublic(cache string, releases []hfproxy.Release) error {
	if os.Geteuid() != 0 {
		return nil
	}
	if err := vfs.CloseNewFolders(cache); err != nil {
		return err
	}
	for _, held := range releases {
		if held.Listing.Secret() {
			if err := os.Chmod(filepath.Join(cache, hfcache.FolderName(held.Listing.Repo)), 0o700); err != nil {
				return err
			}
		}
	}
	if err := filepath.WalkDir(cache, func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.Type() == fs.ModeSymlink {
			return err
		}
		info, err := e.Info()
		if err == nil {
			err = os.Chmod(path, info.Mode()&^0o022)
		}
		return err
	}); err != nil {
		return err
	}
	return os.Chmod(cache, 0o711)
}

package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// markerName is the file by which a daemon tells later commands that the data
// folder belongs to a site. Only its existence matters.
const markerName = "site"

// MarkSite records durably that the data folder belongs to the site.
func (s Settings) MarkSite() error {
	if s.Data == SystemData && os.Mkdir(s.Data, 0o755) == nil {
		_ = os.Chmod(s.Data, 0o755) // Root's umask must not shut the machine's users out.
	}
	if err := os.MkdirAll(s.Data, 0o755); err != nil {
		return err
	}
	// A full disk must not keep a daemon from starting again.
	if _, err := os.Stat(s.marker()); err == nil {
		return nil
	}
	if err := os.WriteFile(s.marker(), nil, 0o644); err != nil {
		return err
	}
	return vfs.OS{}.SyncDir(s.Data)
}

// InSite reports whether this machine belongs to a site, and how that is known.
// There a command must wait for the daemon: if every machine fell back on a
// node of its own, they would all go to the origin.
func (s Settings) InSite() (evidence string, ok bool) {
	if s.Site != "" || len(s.Join)+len(s.Discover) > 0 {
		return "its settings name a site", true
	}
	if _, err := os.Stat(s.marker()); err == nil || errors.Is(err, fs.ErrPermission) && s.Data == SystemData {
		return fmt.Sprintf("a daemon left %s; delete that to work alone", s.marker()), true
	}
	return "", false
}

func (s Settings) marker() string { return filepath.Join(s.Data, markerName) }

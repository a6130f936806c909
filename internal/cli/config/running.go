package config

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// runningName is the file in which a daemon leaves its settings for `kettle doctor`.
const runningName = "settings.json"

// Record leaves the settings in the data folder, for the daemon's user alone: the
// hub's URL may hold a password.
func (s Settings) Record() (err error) {
	if s.KeyFile, err = vfs.Abs(s.KeyFile); err != nil {
		return err
	}
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(s.Data, runningName), text, 0o600)
}

// OrRecorded returns the settings, unless they lack an address to listen on and
// a daemon has recorded its own in their data folder.
func (s Settings) OrRecorded() Settings {
	var recorded Settings
	text, _ := os.ReadFile(filepath.Join(s.Data, runningName))
	if s.Listen != "" || json.Unmarshal(text, &recorded) != nil {
		return s
	}
	recorded.Data = s.Data
	return recorded
}

// BesideFlags returns the settings, with those that a daemon cannot start without taken from its own if they are missing.
// It may have been given those as flags.
func (s Settings) BesideFlags(daemon Settings) Settings {
	s.Listen, s.Site, s.KeyFile = cmp.Or(s.Listen, daemon.Listen), cmp.Or(s.Site, daemon.Site), cmp.Or(s.KeyFile, daemon.KeyFile)
	return s
}

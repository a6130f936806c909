package hold

import (
	"maps"
	"os"
	"path/filepath"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
)

// folder returns where a hold's files are.
func (h *hold) folder() string {
	folder := MountSource(filepath.Join(h.dir, "any"))
	if !strings.HasPrefix(filepath.Base(h.dir), mountedPrefix) {
		entries, _ := os.ReadDir(h.dir) // Its files then count as missing.
		for _, e := range entries {
			if !strings.HasPrefix(e.Name(), ".") {
				folder = filepath.Join(h.dir, e.Name())
			}
		}
	}
	return folder
}

// files returns the key of each path of a hold. The caller holds Set.changing.
func (h *hold) files() map[string]source.Key {
	files := map[string]source.Key{}
	maps.Copy(files, h.Repeats)
	for key, path := range h.Release.Paths {
		files[path] = key
	}
	return files
}

// filled returns a hold and its files, unless it has ended or is being filled.
func (s *Set) filled(id string) (*hold, map[string]source.Key) {
	s.changing.Lock()
	defer s.changing.Unlock()
	if h := s.holds[id]; h != nil && h.drafts == 0 {
		return h, h.files()
	}
	return nil, nil
}

// isComplete reports whether a hold's folder has had all its files, so that a job may be reading it. Another caller may be filling
// it again. The hold may be nil, and the caller holds Set.changing.
func (h *hold) isComplete() bool {
	return h != nil && (h.drafts == 0 || !h.Until.IsZero() || len(h.Jobs)+len(h.Volumes) > 0)
}

// complete returns the folder and the files of a hold, or nothing unless that is complete.
func (s *Set) complete(id string) (folder string, _ map[string]source.Key) {
	s.changing.Lock()
	defer s.changing.Unlock()
	if h := s.holds[id]; h.isComplete() {
		return h.folder(), h.files()
	}
	return "", nil
}

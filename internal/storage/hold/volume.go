package hold

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// These start the ID of a hold that was made for volumes, or for jobs that mount it.
const volumePrefix, mountedPrefix = "v", "m"

// Volumes returns the names of all volumes.
func (s *Set) Volumes() (names []string) {
	s.changing.Lock()
	defer s.changing.Unlock()
	for _, h := range s.holds {
		names = append(names, h.Volumes...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Volume is what is held for one.
type Volume struct {
	inventory.Title
	// Folder is relative to the data folder.
	Folder string `json:"folder"`
	// ID is the identifier that the folder has if its files are right.
	ID manifest.Hash `json:"id"`
}

// Volume describes a volume's hold. It returns zero if there is none, or its files are not all known. It reads none of them.
func (s *Set) Volume(name string) Volume {
	for _, held := range s.List() {
		h, paths := s.filled(held.ID)
		if h == nil || !s.hasVolume(h, name) || len(paths) == 0 {
			continue
		}
		var files []manifest.ReleaseEntry
		for _, path := range slices.Sorted(maps.Keys(paths)) {
			stored, _ := s.store.Record(paths[path]) // Without its root, the identifier fits no folder.
			files = append(files, manifest.ReleaseEntry{Path: path, Size: paths[path].Size, Root: stored.Root})
		}
		if id, err := manifest.ReleaseID(files); err == nil {
			return Volume{held.Release.Title, filepath.Join(Folder, held.ID, filepath.Base(h.folder())), id}
		}
	}
	return Volume{}
}

func (s *Set) hasVolume(h *hold, name string) bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	return slices.Contains(h.Volumes, name)
}

// EndVolume ends a volume's claim on its holds. An unknown name is no error.
func (s *Set) EndVolume(name string) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.endVolume(name, nil)
}

func (s *Set) endVolume(name string, except *hold) error {
	for _, h := range s.holds {
		if i := slices.Index(h.Volumes, name); i >= 0 && h != except {
			r := h.record
			r.Volumes = slices.Delete(slices.Clone(r.Volumes), i, i+1)
			if err := h.amend(r); err != nil {
				return err
			}
		}
	}
	return nil
}

// RestoreVolumes gives the holds that have lost their records their volumes again. It is told every mount point of every
// hold, by the hold's ID. Until then, a hold that was made for volumes does not end.
func (s *Set) RestoreVolumes(mounts map[string][]string) (err error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	for id, h := range s.holds {
		if h.VolumesLost {
			r := h.record
			r.Volumes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Volumes, mounts[id]))))
			r.VolumesLost = false
			err = errors.Join(err, h.amend(r))
		}
	}
	return err
}

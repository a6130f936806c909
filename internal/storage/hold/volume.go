package hold

import (
	"errors"
	"slices"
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

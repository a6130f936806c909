package hold

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Check reads a hold's folder from the disk, and returns the paths of the files that are missing or wrong. It passes over links to
// sealed files, since a check of the store speaks for those.
func (s *Set) Check(ctx context.Context, id string) (damaged []string, _ error) {
	h, paths := s.filled(id)
	if h == nil {
		return nil, nil
	}
	folder := h.folder()
	for path, key := range paths {
		if path = filepath.Join(folder, path); ctx.Err() == nil && !s.isRight(ctx, key, path) {
			damaged = append(damaged, path)
		}
	}
	s.List()                              // A hold whose filling has failed ends here.
	if now, _ := s.filled(id); now != h { // It has ended meanwhile, or is being mended.
		damaged = nil
	}
	slices.Sort(damaged)
	return damaged, ctx.Err()
}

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

// filled returns a hold and its files, unless it has ended or is being filled.
func (s *Set) filled(id string) (*hold, map[string]source.Key) {
	s.changing.Lock()
	defer s.changing.Unlock()
	if h := s.holds[id]; h != nil && h.drafts == 0 {
		files := map[string]source.Key{}
		maps.Copy(files, h.Repeats)
		for key, path := range h.Release.Paths {
			files[path] = key
		}
		return h, files
	}
	return nil, nil
}

func (s *Set) isRight(ctx context.Context, key source.Key, path string) bool {
	file, err := vfs.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	held, err := file.Stat()
	if err != nil || held.Size() != key.Size {
		return false
	}
	record, _ := s.store.Record(key)
	if stored, err := os.Stat(s.store.Path(key)); record.Sealed && err == nil && os.SameFile(held, stored) {
		return true
	}
	vfs.Evict(file)     // The cache can hide decay.
	if !record.Sealed { // Only a digest can tell.
		if key.Kind != source.SHA256 && key.Kind != source.GitBlob {
			return true
		}
		found, err := storage.KeyOf(ctx, key.Kind, file, key.Size)
		return err == nil && found == key
	}
	right, _ := storage.Content{Size: key.Size, Root: record.Root, ID: record.ID}.IsIn(ctx, file, s.readers)
	return right
}

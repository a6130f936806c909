package convert

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/tablelog"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A store is usually full, and only a node that runs can evict. So a step that finds no room gets some here, or the
// folder would open in no release at all.

// runWithRoom runs a step, and again after evicting some cache for as long as it finds no room.
func runWithRoom(f Folder, s step) error {
	for {
		err := s.run(f)
		if !errcode.Is(vfs.Problem(err), errcode.NoSpace) {
			return err
		}
		if evicted, failure := evictSome(f); !evicted {
			return errors.Join(err, failure)
		}
	}
}

// spareInodes is how many files the replacements may have to create.
const spareInodes = 16

// checkRoom fails unless the disk has room for the replacements. Once the format is raised, no release could open the folder
// to remove a kept file. It writes a trial file, since a disk's count of free space knows nothing of quotas and of root's reserve.
func checkRoom(f Folder) error {
	const linesPerFile = 512 // bytes that the log of access may gain
	need := tablelog.RoomFor(names.Write{}) + linesPerFile*int64(len(f.Store.Keys()))
	for name, copies := range map[string]int64{"access": 2, "receipts": 2, "roster": 8} { // The roster grows, and has a spare.
		if info, err := f.FS.Stat(filepath.Join(f.Data, name)); err == nil {
			need += copies * info.Size
		}
	}
	if inodes, err := f.FS.FreeInodes(f.Data); err == nil && inodes < spareInodes {
		return fmt.Errorf("it needs room for %d more files: %w", spareInodes, syscall.ENOSPC)
	}
	path := filepath.Join(f.Data, "room.trial")
	trial, err := f.FS.Open(path, vfs.Update)
	if err != nil {
		return err
	}
	defer trial.Close()
	if err := f.FS.Remove(path); err != nil { // So a crash leaves the room free.
		return err
	}
	if _, err := trial.WriteAt(make([]byte, need), 0); err != nil {
		return fmt.Errorf("it needs %d KiB: %w", need>>10+1, err)
	}
	return nil
}

// evictSome removes a few of the least recently used files that an origin has listed, and that nothing keeps.
func evictSome(f Folder) (evicted bool, _ error) {
	cache, err := surelyCache(f)
	if err != nil {
		return false, err
	}
	var files []evict.File
	frees := f.Store.Frees()
	for _, r := range f.Store.Inventory() {
		files = append(files, evict.File{Key: r.Key, ID: r.ID, Used: r.Used, Frees: frees[r.Key], Kept: !cache[r.Key]})
	}
	need := evict.Room{Disk: 1 << 20}
	if inodes, err := f.FS.FreeInodes(f.Data); err == nil {
		need.Inodes = spareInodes - inodes
	}
	chosen, _ := evict.Choose(files, need)
	for _, file := range chosen {
		if err := f.Store.Remove(file.Key); err != nil {
			return false, err
		}
		f.Log.Info("evicted a file, to convert the data folder", "key", file.Key)
	}
	return len(chosen) > 0, nil
}

// surelyCache holds whichever steps have run, since it reads both the earlier records and today's.
func surelyCache(f Folder) (map[source.Key]bool, error) {
	items, err := readCatalog(f)
	if err != nil {
		return nil, err
	}
	cache, spared := map[source.Key]bool{}, []source.Key(nil)
	for _, item := range items {
		for _, key := range source.Keys(item.Files) {
			if cache[key] = true; item.Origin() == source.NoOrigin {
				spared = append(spared, key)
			}
		}
	}
	today, err := openKept(f).Entries()
	if err != nil {
		return nil, err
	}
	earlier, err := earlierEntries(f, items, today)
	if err != nil {
		return nil, err
	}
	for _, e := range append(earlier, today...) {
		spared = append(spared, e.Files...)
	}
	mentioned, err := keysIn(f.Data, "names/kept/*", "holds/*/.record*", "orders/*")
	for _, key := range append(spared, mentioned...) {
		delete(cache, key)
	}
	return cache, err
}

var keyPattern = regexp.MustCompile(`[a-z0-9]+-[0-9a-f]{40,64}-[0-9]+`)

// keysIn returns the keys that some files mention, whatever their format.
func keysIn(dir string, patterns ...string) (keys []source.Key, _ error) {
	for _, pattern := range patterns {
		paths, _ := fs.Glob(os.DirFS(dir), pattern)
		for _, path := range paths {
			text, err := os.ReadFile(filepath.Join(dir, path))
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			for _, word := range keyPattern.FindAll(text, -1) {
				if key, err := source.ParseKey(string(word)); err == nil {
					keys = append(keys, key)
				}
			}
		}
	}
	return keys, nil
}

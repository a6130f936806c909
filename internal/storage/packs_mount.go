package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file finds the files of the packs that are on the disk: as the store opens, and later for a pack that could not be read then.
//
// Invariant: a pack that cannot be read is neither absent nor empty. It stays on the disk and in the quota, [Store.MayHave] counts
// any file that it may have, and [Store.RetryPacks] tries it again.

// foundPack is a pack whose table has been read.
type foundPack struct {
	key   source.Key
	path  string
	table pack.Table
	info  vfs.Info
}

// mountPacks is the part of takeInventory for the packs at some paths. The files that have data of their own are known by then.
func (s *Store) mountPacks(paths map[source.Key]string, index map[source.Key]packedRecord) {
	found := make([]foundPack, 0, len(paths))
	for _, key := range slices.SortedFunc(maps.Keys(paths), source.Key.Compare) {
		found = append(found, foundPack{key: key, path: paths[key]})
	}
	eachPack(found, func(p *foundPack) {
		if s.readTable(p) != nil {
			s.packs.setUnread(p.key, p.path)
		}
	})
	found = slices.DeleteFunc(found, func(p foundPack) bool { return p.table == nil })
	gitKeys := gitKeysIn(index)
	for _, p := range found {
		s.takeInIndexed(p, index, gitKeys)
	}
	eachPack(found, func(p *foundPack) {
		stored := s.packs.pack(p.key)
		if !s.isAccountedFor(stored) {
			files, err := s.readRows(*p, index, gitKeys)
			if s.takeIn(stored, p.info, files, false); err != nil {
				s.packs.setUnread(p.key, p.path)
			}
		}
		s.rejoin(p.key)
	})
	s.noteNeedless()
	s.findBallast()
}

func eachPack(packs []foundPack, do func(*foundPack)) {
	var group errgroup.Group
	group.SetLimit(startReaders)
	for i := range packs {
		group.Go(func() error { do(&packs[i]); return nil })
	}
	_ = group.Wait()
}

// readTable fills in the rest of a pack.
func (s *Store) readTable(p *foundPack) error {
	data, err := s.fs.Open(p.path, vfs.Read)
	if err != nil {
		return err
	}
	defer data.Close()
	if p.info, err = data.Stat(); err != nil {
		return err
	}
	if p.table, err = pack.ReadTable(p.key, data); err != nil {
		data.Evict() // The next try must reach the disk.
	}
	return err
}

// gitKeysIn returns the GitBlob key of each SHA256 key, as far as the index knows.
func gitKeysIn(index map[source.Key]packedRecord) map[source.Key]source.Key {
	gitKeys := map[source.Key]source.Key{}
	for key, entry := range index {
		if key.Kind == source.GitBlob {
			gitKeys[contentKey(entry.sum, key.Size)] = key
		}
	}
	return gitKeys
}

// takeInIndexed enters a pack, and takes in the rows that the index describes as they are now.
func (s *Store) takeInIndexed(p foundPack, index map[source.Key]packedRecord, gitKeys map[source.Key]source.Key) {
	stored := s.packs.enter(p.key, p.path, p.table)
	take := func(at *slot) {
		key := at.key()
		if h := index[key].header(); h.showsUnchanged(s.packs.describe(at, p.info), key) {
			record := h.record(key)
			record.Proven, record.Used = true, orNow(record.Used)
			s.takeInNew(record, at, false)
		}
	}
	for row, key := range p.table {
		take(&stored.slots[row])
		if git, known := gitKeys[key]; known && isAdded(p.path) {
			take(s.packs.gitSlot(stored, row, git.Digest))
		}
	}
}

// isAccountedFor reports whether every key of a pack is known, and has proven data.
func (s *Store) isAccountedFor(p *storedPack) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.packs.mu.RLock()
	defer s.packs.mu.RUnlock()
	for row := range p.slots {
		slots := p.inRow(row)
		if isAdded(p.path) && len(slots) == 1 || slices.ContainsFunc(slots, func(at *slot) bool { return !s.records.byKey[at.key()].proven }) {
			return false
		}
	}
	return true
}

// readRows checks each row of a pack, and returns the records of its keys. One that is not right has only what the index says. The error
// is that of a row whose GitBlob key remains unknown, because the disk failed to read it.
func (s *Store) readRows(p foundPack, index map[source.Key]packedRecord, gitKeys map[source.Key]source.Key) (files []rowRecord, failure error) {
	var from io.ReaderAt
	data, err := s.fs.Open(p.path, vfs.Read)
	if from = (refused{err: err}); err == nil {
		defer data.Close()
		whole, release := PackBuffer(p.key.Size)
		defer release()
		from = data // A bad sector must cost only its own rows.
		if n, _ := data.ReadAt(whole, 0); n == len(whole) {
			from = bytes.NewReader(whole)
		}
	}
	stored := s.packs.pack(p.key)
	for row, key := range p.table {
		content, err := stored.slots[row].read(from)
		if err == nil {
			files = appendRow(files, row, key, content, isAdded(p.path), orNow(index[key].header().used))
			continue
		}
		keys := []source.Key{key}
		if git, known := gitKeys[key]; known && isAdded(p.path) {
			keys = append(keys, git)
		} else if isAdded(p.path) && unreadable(err) {
			failure = err
		}
		for _, key := range keys {
			h := index[key].header()
			h.used = orNow(h.used)
			files = append(files, rowRecord{h.record(key), row})
		}
	}
	return files, failure
}

// rejoin gives a pack's own key the inode of its second name, if a copy of the data folder has parted them. The quota counts one.
func (s *Store) rejoin(key source.Key) {
	own, err := s.fs.Stat(s.Path(key))
	if err != nil {
		return
	}
	path := s.packs.knownPath(key)
	data, err := s.fs.Open(path, vfs.Read)
	if err != nil {
		return
	}
	defer data.Close()
	if info, err := data.Stat(); err == nil && info.Inode != own.Inode && checkPack(context.Background(), key, data) == nil {
		_ = s.publish(path, key) // That only saves room.
	}
}

// noteNeedless has the packs looked at in which no file has its data, as after a crash in a repacking.
func (s *Store) noteNeedless() {
	s.packs.mu.Lock()
	defer s.packs.mu.Unlock()
	for _, p := range s.packs.packs {
		p.untidy = p.untidy || !p.isUsed()
	}
}

// UnreadPacks returns how many packs have files that are unknown, because the disk has failed to read them. It does no I/O.
func (s *Store) UnreadPacks() int {
	s.packs.mu.RLock()
	defer s.packs.mu.RUnlock()
	return len(s.packs.unread)
}

// IsUnread reports whether a key is that of such a pack. It does no I/O.
func (s *Store) IsUnread(key source.Key) bool {
	s.packs.mu.RLock()
	defer s.packs.mu.RUnlock()
	return s.packs.unread[key] != ""
}

// RetryPacks reads the unread packs again, and stores their files. The error names each that still cannot be read.
func (s *Store) RetryPacks() (err error) {
	s.packs.mu.RLock()
	keys := slices.Collect(maps.Keys(s.packs.unread))
	s.packs.mu.RUnlock()
	for _, key := range keys {
		if failure := s.retryPack(key); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", s.packs.knownPath(key), failure))
		}
	}
	return err
}

func (s *Store) retryPack(key source.Key) error {
	p := foundPack{key: key, path: s.packs.knownPath(key)}
	err := s.readTable(&p) // A failing disk can take long, and holds up no other pack meanwhile.
	s.packing.Lock()
	defer s.packing.Unlock()
	s.packs.mu.RLock()
	current := s.packs.unread[key] == p.path && p.path != ""
	s.packs.mu.RUnlock()
	switch {
	case !current: // It has arrived again.
		return nil
	case errors.Is(err, fs.ErrNotExist) && s.checkContent() == nil:
		s.packs.setUnread(key, "")
		return nil
	case err != nil:
		return err
	}
	s.packs.enter(key, p.path, p.table)
	files, err := s.readRows(p, nil, nil)
	var missing []source.Key
	files = slices.DeleteFunc(files, func(file rowRecord) bool { return s.packs.hasDeparted(key, file.Key) })
	for _, file := range files {
		if s.lacks(file.Key) {
			missing = append(missing, file.Key)
		}
	}
	if err := s.PackHooks.Found(key, missing); err != nil {
		return err
	}
	if s.PackHooks.After(key, s.takeIn(s.packs.pack(key), p.info, files, false)); err == nil {
		s.packs.setUnread(key, "")
	}
	return err
}

package storage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A pack arrives, and is served, as any other file. Sealing it also unpacks it, which copies nothing: the data gets a second name,
// and each row becomes a copy of its file (packs_rows.go). A repair or a removal of the pack's own key leaves the second name alone.
//
// Invariant: a pack's second name appears only once its data is checked and durable, and its files' marks are made.

const (
	packedSuffix = ".packed"
	// addedSuffix is packedSuffix for a pack that was imported. Its files also go by their GitBlob keys.
	addedSuffix = ".added"
)

func isAdded(path string) bool { return strings.HasSuffix(path, addedSuffix) }

// PackHooks tell the owner of a store about packs. Set them before any file is opened.
type PackHooks struct {
	// Before is called before a pack's files are stored, in place of OnNew. Fresh are those that the store lacks. If it fails, none is stored.
	Before func(pack source.Key, all, fresh []source.Key) error
	// Moving is called before stored files move to a new pack. If it fails, they stay where they are.
	Moving func(pack source.Key, files []source.Key) error
	// Found is called with the files that the store lacks of a pack which could not be read at the start. If it fails, they stay unknown.
	Found func(pack source.Key, files []source.Key) error
	// After is given the files that a pack has added or repaired. Those that are open are whole and sealed by then.
	After func(pack source.Key, files []Record)
	// Gone is called once a pack has no files any more.
	Gone func(pack source.Key)
}

// usePacks gives the store its filesystem.
func (s *Store) usePacks(fsys vfs.FS) {
	s.packs = newPackFS(fsys)
	s.fs, s.packs.loosened = s.packs, s.loosened
	s.records.placed = func(key source.Key) bool { return s.packs.place(key) != nil }
	s.PackHooks = PackHooks{
		Before: func(source.Key, []source.Key, []source.Key) error { return nil },
		Moving: func(pack source.Key, files []source.Key) error { return s.PackHooks.Before(pack, files, nil) },
		Found:  func(source.Key, []source.Key) error { return nil },
		After:  func(source.Key, []Record) {},
		Gone:   func(source.Key) {},
	}
}

// loosened follows the loss of a key's place. From now on the file takes room, and needs a mark, of its own.
func (s *Store) loosened(key source.Key) {
	s.mu.Lock()
	if p, stored := s.records.byKey[key]; stored {
		s.records.put(p.unpack(key))
	}
	s.mu.Unlock()
	if s.OnNew != nil {
		s.OnNew(key)
	}
}

// PackOf returns the pack that has a file's data, if any has. It does no I/O.
func (s *Store) PackOf(key source.Key) (_ source.Key, packed bool) {
	if at := s.packs.place(key); at != nil {
		return at.pack.key, true
	}
	return source.Key{}, false
}

// PacksOf returns every pack in which the next start would find a file, even one that has been removed. That of PackOf is the first.
// It does no I/O.
func (s *Store) PacksOf(key source.Key) (packs []source.Key) {
	s.packs.mu.RLock()
	defer s.packs.mu.RUnlock()
	for at := range s.packs.slotsOf(key) {
		if packs = append(packs, at.pack.key); at.use == placed {
			packs[0], packs[len(packs)-1] = at.pack.key, packs[0]
		}
	}
	return packs
}

// MayHave is Has, but also counts what may yet turn up: a removed file that a pack still has, and any small file while some pack
// cannot be read. For a pack it counts the second name. It does no I/O.
func (s *Store) MayHave(key source.Key) bool {
	if s.Has(key) {
		return true
	}
	p := s.packs
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.first[key] != nil || p.packs[key] != nil || p.unread[key] != "" || len(p.unread) > 0 && pack.Fits(key)
}

// Unpacked returns the files of a pack that has been unpacked, or nil. The caller must not change them. It does no I/O.
func (s *Store) Unpacked(key source.Key) pack.Table {
	if p := s.packs.pack(key); p != nil {
		return p.table
	}
	return nil
}

// Packs returns the records that [Store.Inventory] leaves out: those of the packs whose files stand for them. It does no I/O.
func (s *Store) Packs() (records []Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, p := range s.records.byKey {
		if s.isUnpacked(key) {
			records = append(records, p.unpack(key))
		}
	}
	slices.SortFunc(records, func(a, b Record) int { return a.Key.Compare(b.Key) })
	return records
}

// isUnpacked reports whether a key names a pack whose files stand for it: one that is sealed, or cannot be read. The caller holds mu.
func (s *Store) isUnpacked(key source.Key) bool {
	if key.Kind != source.Pack {
		return false
	}
	s.packs.mu.RLock()
	defer s.packs.mu.RUnlock()
	return s.packs.unread[key] != "" || s.packs.packs[key] != nil && !s.records.byKey[key].sum.IsZero()
}

// readPack calls use with the whole of a pack and its table. It fails with ErrDigest if that table is not the key's.
func readPack(ctx context.Context, key source.Key, data io.ReaderAt, use func(whole []byte, table pack.Table) error) error {
	if key.Size > pack.MaxSize {
		return ErrDigest
	}
	whole, release := PackBuffer(key.Size)
	defer release()
	if n, err := data.ReadAt(whole, 0); n < len(whole) {
		return &readError{int64(n), err}
	}
	noteProgress(ctx)
	table, err := pack.ReadTable(key, bytes.NewReader(whole))
	if err != nil || !bytes.HasPrefix(whole, table.Head()) || !bytes.HasSuffix(whole, table.Tail()) {
		return ErrDigest
	}
	return use(whole, table)
}

// checkPack is checkDigest for a pack.
func checkPack(ctx context.Context, key source.Key, data io.ReaderAt) error {
	return readPack(ctx, key, data, func(whole []byte, table pack.Table) error {
		rest := whole[table.Start():]
		for _, file := range table {
			var sum manifest.Hash
			if file.Kind == source.SHA256 {
				sum = sha256.Sum256(rest[:file.Size])
			}
			if err := checkDigest(ctx, file, bytes.NewReader(rest[:file.Size]), sum); err != nil {
				return err
			}
			rest = rest[file.Size:]
		}
		return nil
	})
}

// unpack stores the files of a pack that has just been proven. The caller holds changing.
func (f *File) unpack(ctx context.Context) error {
	s := f.store
	s.packing.RLock()
	defer s.packing.RUnlock()
	known := s.packs.knownPath(f.key)
	added := f.imported || isAdded(known)
	if table := s.Unpacked(f.key); table != nil && added == isAdded(known) && !slices.ContainsFunc(table, s.lacks) {
		if info, err := s.fs.Stat(known); err == nil && info.Inode == f.stamp.Inode && !f.imported {
			return nil
		}
	}
	return readPack(ctx, f.key, checked{f.excerpt(f.data)}, func(whole []byte, table pack.Table) (err error) {
		var files []rowRecord
		rest, used := whole[table.Start():], now()
		for row, key := range table {
			files, rest = appendRow(files, row, key, rest[:key.Size], added, used), rest[key.Size:]
		}
		all, fresh := make([]source.Key, len(files)), make([]source.Key, 0, len(files))
		for i, file := range files {
			if all[i] = file.Key; s.lacks(file.Key) {
				fresh = append(fresh, file.Key)
			}
		}
		if err := s.PackHooks.Before(f.key, all, fresh); err != nil {
			return err
		}
		p, err := s.namePack(f.Path(), f.key, table, added)
		if err != nil {
			return err
		}
		info, err := f.data.Stat() // The new link has changed it.
		if err == nil {
			f.stamp = info
		}
		s.PackHooks.After(f.key, s.takeIn(p, f.stamp, files, f.imported))
		s.packs.setUnread(f.key, "")
		s.keepBallast()
		return err
	})
}

// namePack durably gives a checked pack at some path its second name, in place of any older data, and enters it. A pack that has once
// been imported stays so. The caller holds packing.
func (s *Store) namePack(from string, key source.Key, table pack.Table, added bool) (*storedPack, error) {
	path, known := s.path(key, packedSuffix), s.packs.knownPath(key)
	if added || isAdded(known) {
		path = s.path(key, addedSuffix)
	}
	if err := s.linkOver(from, path); err != nil {
		return nil, err
	}
	if err := s.syncNames(); err != nil {
		return nil, err
	}
	p := s.packs.enter(key, path, table)
	if known != "" && known != path {
		_ = s.unlink(known) // or the next start will
	}
	return p, nil
}

func (s *Store) lacks(key source.Key) bool { return !s.IsSealed(key) }

// rowRecord is the record of one key in a row of a pack. It is Proven if the row has read right.
type rowRecord struct {
	Record
	row int
}

// appendRow appends the records of a row that is right: that of its key, and perhaps that of its GitBlob twin.
func appendRow(files []rowRecord, row int, key source.Key, content []byte, withGitKey bool, used time.Time) []rowRecord {
	record := provenRecord(key, content, used)
	if files = append(files, rowRecord{record, row}); withGitKey {
		record.Key = gitKeyOf(content)
		files = append(files, rowRecord{record, row})
	}
	return files
}

// provenRecord returns the record of a small file, given its right bytes.
func provenRecord(key source.Key, content []byte, used time.Time) Record {
	h := header{sum: key.Digest, used: used}
	if key.Kind != source.SHA256 {
		h.sum = sha256.Sum256(content)
	}
	h.root = smallRoot(content, h.sum)
	record := h.record(key)
	record.Proven = true
	return record
}

func gitKeyOf(content []byte) source.Key {
	key := source.Key{Kind: source.GitBlob, Size: int64(len(content))}
	h := key.Hash()
	_, _ = h.Write(content)
	h.Sum(key.Digest[:0])
	return key
}

// slotOf returns the slot of a pack that a record is for.
func (s *Store) slotOf(p *storedPack, file rowRecord) *slot {
	if file.Key == p.table[file.row] {
		return &p.slots[file.row]
	}
	return s.packs.gitSlot(p, file.row, file.Key.Digest)
}

// takeIn makes each row of a pack a copy of its file, and returns the records of the files whose data a row has become. That is so for
// each file that has no proven data, whether it is absent, damaged or open. An import also gathers the files that are in pulled
// packs, where they have no twins. The caller holds packing.
func (s *Store) takeIn(p *storedPack, whole vfs.Info, files []rowRecord, imported bool) []Record {
	taken := make([]Record, 0, len(files))
	for _, file := range files {
		at := s.slotOf(p, file)
		file.closed = markOf(s.packs.describe(at, whole))
		if isNew, needed := s.takeInNew(file.Record, at, imported); isNew || needed && s.replaceData(file.Record, at) {
			taken = append(taken, file.Record)
		}
	}
	return slices.DeleteFunc(taken, func(r Record) bool { return !r.Proven })
}

// takeInNew is takeIn for a key of which the store has nothing. For any other it reports whether the row should replace the data.
func (s *Store) takeInNew(r Record, at *slot, imported bool) (isNew, needed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known, stored := s.records.byKey[r.Key]
	if s.packs.revive(at); stored || s.open[r.Key] != nil || s.busy[r.Key] != nil {
		place := s.packs.place(r.Key)
		return false, r.Proven && (!known.proven || imported && place != nil && !isAdded(s.packs.pathOf(place.pack)))
	}
	s.packs.move(r.Key, at)
	s.redeem(r.Key)
	s.records.put(r)
	return true, false
}

// replaceData makes a row that is right the data of a key, once nobody else is opening or closing that, and reports whether it has.
func (s *Store) replaceData(r Record, at *slot) bool {
	for {
		f, err := s.acquire(context.Background(), r.Key)
		if err != nil {
			return false
		} else if f == nil {
			defer s.release(r.Key, nil)
			return s.moveIn(r, at)
		}
		var took bool
		if f.change(context.Background(), func(context.Context) error { took = f.takeRow(r, at); return nil }) == nil {
			return took
		}
		_ = f.Close() // It has failed for good, and its owner will find that in Err.
	}
}

// moveIn is replaceData for a key that the caller has to itself. It needs no sync and no room, since the next start would do the same.
func (s *Store) moveIn(r Record, at *slot) bool {
	if !s.packs.move(r.Key, at) {
		return false
	}
	s.remember(r)
	for _, suffix := range []string{partSuffix, spareSuffix, sealedSuffix, audienceSuffix} {
		_ = s.packs.FS.Remove(s.path(r.Key, suffix))
	}
	return true
}

// forgetPacked is erase for a file whose data is a row, and reports whether the key was that of one. It does no I/O.
func (s *Store) forgetPacked(key source.Key) bool {
	packed := s.packs.place(key) != nil
	if packed {
		s.forget(key)
	}
	return packed
}

// GiveWay gives back the room that is reserved for some files, since their pack is about to take it.
func (s *Store) GiveWay(files []source.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range files {
		s.redeem(key)
	}
}

// HasAll is Has for all of some files.
func (s *Store) HasAll(keys []source.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(keys, func(key source.Key) bool { return !s.records.has(key) })
}

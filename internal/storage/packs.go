package storage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A pack arrives, and is served, as any other file. Sealing it also unpacks it, which copies nothing: the data gets a second name,
// and each of its files gets a record and a place under that name (packfs.go). From then on the files count, and the pack does not.
// A repair or a removal of the pack's own key leaves the second name alone.
//
// Invariant: a pack's second name appears only once its data is durable and its files' marks are made, and goes only once each
// of its files is gone or has a durable place elsewhere.

const (
	packedSuffix = ".packed"
	// addedSuffix is packedSuffix for a pack that was imported. Its files also go by their GitBlob keys.
	addedSuffix = ".added"
)

// PackHooks tell the owner of a store about packs. Set them before any file is opened.
type PackHooks struct {
	// Before is called before a pack's files are stored, in place of OnNew. Fresh are those that the store lacks. If it fails, none is stored.
	Before func(pack source.Key, all, fresh []source.Key) error
	// After is given the files that a pack has added.
	After func(pack source.Key, files []Record)
	// Gone is called once a pack has no files any more.
	Gone func(pack source.Key)
}

// PackOf returns the pack that has a file's bytes, if any has. It does no I/O.
func (s *Store) PackOf(key source.Key) (_ source.Key, packed bool) {
	if at := s.packs.place(key); at != nil {
		return at.pack.key, true
	}
	return source.Key{}, false
}

// Unpacked returns the files of a pack that has been unpacked, or nil. The caller must not change them. It does no I/O.
func (s *Store) Unpacked(key source.Key) pack.Table {
	if p := s.packs.pack(key); p != nil {
		return p.table
	}
	return nil
}

// Packs returns the records of the packs that have been unpacked, which [Store.Inventory] leaves out. It does no I/O.
func (s *Store) Packs() (records []Record) {
	for _, p := range s.packs.all() {
		if r, found := s.Record(p.key); found {
			records = append(records, r)
		}
	}
	return records
}

// isUnpacked reports whether a key names a pack whose files stand for it.
func (s *Store) isUnpacked(key source.Key) bool {
	return key.Kind == source.Pack && s.packs.pack(key) != nil
}

func (p *packFS) pack(key source.Key) *storedPack {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.packs[key]
}

func (p *packFS) all() (packs []*storedPack) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, stored := range p.packs {
		packs = append(packs, stored)
	}
	slices.SortFunc(packs, func(a, b *storedPack) int { return a.key.Compare(b.key) })
	return packs
}

// enter returns the pack of a key, which it adds if it is new.
func (p *packFS) enter(key source.Key, path string, table pack.Table) *storedPack {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.packs[key] == nil {
		p.packs[key] = newStoredPack(key, path, table)
	}
	return p.packs[key]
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
	path := s.path(f.key, packedSuffix)
	if known := s.packs.pack(f.key); known != nil {
		path = known.path
		if info, err := s.fs.Stat(path); err == nil && info.Inode == f.stamp.Inode && !slices.ContainsFunc(known.table, s.lacks) {
			return nil
		}
	} else if f.imported {
		path = s.path(f.key, addedSuffix)
	}
	return readPack(ctx, f.key, checked{f.excerpt(f.data)}, func(whole []byte, table pack.Table) (err error) {
		files := s.describeFiles(whole, table, path == s.path(f.key, addedSuffix))
		all, fresh := make([]source.Key, len(files)), make([]source.Key, 0, len(files))
		for i, file := range files {
			if all[i] = file.Key; s.lacks(file.Key) {
				fresh = append(fresh, file.Key)
			}
		}
		if err := s.PackHooks.Before(f.key, all, fresh); err != nil {
			return err
		}
		if err := s.linkOver(f.Path(), path); err != nil {
			return err
		}
		if err := s.syncNames(); err != nil {
			return err
		}
		if f.stamp, err = f.data.Stat(); err != nil { // The new link has changed it.
			return err
		}
		s.PackHooks.After(f.key, s.takeIn(s.packs.enter(f.key, path, table), f.stamp, files))
		return nil
	})
}

func (s *Store) lacks(key source.Key) bool { return !s.IsSealed(key) }

// rowRecord is the record of one key in a row of a pack.
type rowRecord struct {
	Record
	row int
}

// describeFiles returns the records of the files in a pack that is right.
func (s *Store) describeFiles(whole []byte, table pack.Table, withGitKeys bool) []rowRecord {
	files, rest, used := make([]rowRecord, 0, len(table)), whole[table.Start():], now()
	for row, key := range table {
		content, h := rest[:key.Size], header{sum: key.Digest, used: used}
		if rest = rest[key.Size:]; key.Kind != source.SHA256 {
			h.sum = sha256.Sum256(content)
		}
		h.root = smallRoot(content, h.sum)
		if files = append(files, rowRecord{h.record(key), row}); withGitKeys {
			files = append(files, rowRecord{h.record(gitKeyOf(content)), row})
		}
	}
	return files
}

func gitKeyOf(content []byte) source.Key {
	key := source.Key{Kind: source.GitBlob, Size: int64(len(content))}
	h := key.Hash()
	_, _ = h.Write(content)
	h.Sum(key.Digest[:0])
	return key
}

// takeIn gives a place and a record to those of a pack's files that the store lacks, and returns their records. A file that is open
// is being fetched by itself, and is left to that.
func (s *Store) takeIn(p *storedPack, whole vfs.Info, files []rowRecord) []Record {
	taken := make([]Record, 0, len(files))
	for _, file := range files {
		at := &p.slots[file.row]
		file.Proven, file.closed = true, markOf(s.packs.describe(at, whole))
		if s.takeInNew(file.Record, at) || s.takeInBegun(file.Record, at) {
			taken = append(taken, file.Record)
		}
	}
	return taken
}

// takeInNew is takeIn for a key of which the store has nothing.
func (s *Store) takeInNew(r Record, at *slot) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.records.has(r.Key) || s.open[r.Key] != nil || s.busy[r.Key] != nil {
		return false
	}
	s.packs.move(r.Key, at)
	s.redeem(r.Key)
	s.records.put(r)
	return true
}

// takeInBegun is takeIn for a key that has an unfinished or a damaged file.
func (s *Store) takeInBegun(r Record, at *slot) bool {
	if !s.lacks(r.Key) || !s.acquireIdle(r.Key) {
		return false
	}
	defer s.release(r.Key, nil)
	if !s.lacks(r.Key) || s.erase(r.Key) != nil || s.syncNames() != nil { // After a crash, its old file would hide the new one.
		return false
	}
	s.packs.move(r.Key, at)
	s.remember(r)
	return true
}

// acquireIdle is acquire, but fails at once for a key that is open or busy.
func (s *Store) acquireIdle(key source.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[key] != nil || s.busy[key] != nil {
		return false
	}
	s.busy[key] = make(chan struct{})
	return true
}

// mountPack gives places to the files of a pack as the store opens, and returns their keys. Present has the names in the directory:
// a file that has data of its own keeps that. GitKeys has the GitBlob key of each SHA256 key, as far as the index knows.
// A pack whose table cannot be read stays on the disk, for the next start.
func (s *Store) mountPack(key source.Key, suffix string, present map[string]bool, gitKeys func() map[source.Key]source.Key,
) (keys []source.Key) {
	data, err := s.fs.Open(s.path(key, suffix), vfs.Read)
	if err != nil {
		return nil
	}
	defer data.Close()
	table, err := pack.ReadTable(key, data)
	if err != nil || s.isUnpacked(key) {
		return nil
	}
	p := s.packs.enter(key, s.path(key, suffix), table)
	mount := func(file source.Key, at *slot) {
		if name := file.String(); !present[name+sealedSuffix] && !present[name+partSuffix] && s.packs.place(file) == nil {
			s.packs.move(file, at)
			keys = append(keys, file)
		}
	}
	for row, file := range table {
		at := &p.slots[row]
		if mount(file, at); suffix != addedSuffix {
			continue
		} else if git, known := gitKeys()[file]; known {
			mount(git, at)
		} else if content, err := at.read(data); err == nil && sha256.Sum256(content) == file.Digest {
			mount(gitKeyOf(content), at)
		}
	}
	return keys
}

func gitKeysIn(index map[source.Key]packedRecord) map[source.Key]source.Key {
	gitKeys := map[source.Key]source.Key{}
	for key, entry := range index {
		if key.Kind == source.GitBlob {
			gitKeys[contentKey(entry.sum, key.Size)] = key
		}
	}
	return gitKeys
}

func (s *slot) read(whole io.ReaderAt) ([]byte, error) {
	content := make([]byte, s.key().Size)
	if n, err := whole.ReadAt(content, int64(s.offset)); n < len(content) {
		return content, err
	}
	return content, nil
}

// BrokenPacks returns the packs of which some file has been removed. Repack gives their room back. It does no I/O.
func (s *Store) BrokenPacks() (broken []source.Key) {
	s.packs.mu.Lock()
	untidy := s.packs.untidy
	s.packs.untidy = false
	s.packs.mu.Unlock()
	if !untidy {
		return nil
	}
	var empty []source.Key // They go first, since the others need room.
	for _, p := range s.packs.all() {
		if len(s.packs.inUse(p)) == 0 {
			empty = append(empty, p.key)
		} else if !s.HasAll(p.table) {
			broken = append(broken, p.key)
		}
	}
	if broken = append(empty, broken...); len(broken) > 0 {
		s.packs.markUntidy() // Repack may fail.
	}
	return broken
}

func (p *packFS) markUntidy() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.untidy = true
}

// inUse returns the slots of a pack that are the place of some key.
func (p *packFS) inUse(stored *storedPack) (slots []*slot) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for i := range stored.slots {
		if stored.slots[i].names > 0 {
			slots = append(slots, &stored.slots[i])
		}
	}
	return slots
}

// Repack removes a pack, once the files that are left in it have moved to a new one. It fails with ErrOpen unless the pack's own
// key has been removed. After any error, those files are still stored.
func (s *Store) Repack(key source.Key) error {
	s.packing.Lock()
	defer s.packing.Unlock()
	old := s.packs.pack(key)
	if old == nil {
		return nil
	} else if s.Has(key) {
		return ErrOpen
	}
	if left := s.packs.inUse(old); len(left) == len(old.slots) { // They are all back.
		return nil
	} else if len(left) > 0 {
		if err := s.moveOut(old, left); err != nil {
			return vfs.Problem(err)
		}
	}
	if err := s.unlink(old.path); err != nil {
		return vfs.Problem(err)
	}
	s.packs.mu.Lock()
	delete(s.packs.packs, key)
	s.packs.mu.Unlock()
	err := s.syncNames()
	s.PackHooks.Gone(key)
	return vfs.Problem(err)
}

// moveOut copies some slots of a pack to a new one, as they are, and makes that their files' place.
func (s *Store) moveOut(old *storedPack, left []*slot) error {
	table := make(pack.Table, len(left))
	for row, at := range left {
		table[row] = at.key()
	}
	key, whole := table.Key(), table.Head()
	data, err := s.fs.Open(old.path, vfs.Read)
	if err != nil {
		return err
	}
	defer data.Close()
	var keys []source.Key
	var rows []int
	suffix := old.path[len(s.path(old.key, "")):]
	for row, at := range left {
		content, err := at.read(data)
		if err != nil && !errors.Is(err, io.EOF) { // The zeros for a pack that was cut short are found as any other damage is.
			return err
		}
		whole, keys, rows = append(whole, content...), append(keys, table[row]), append(rows, row)
		for _, twin := range s.Alike(contentKey(table[row].Digest, table[row].Size)) {
			if suffix == addedSuffix && twin != table[row] && s.packs.place(twin) == at {
				keys, rows = append(keys, twin), append(rows, row)
			}
		}
	}
	if err := s.PackHooks.Before(key, keys, nil); err != nil {
		return err
	}
	path := s.path(key, suffix)
	if known := s.packs.pack(key); known != nil {
		path = known.path
	}
	temp := s.tempPath()
	defer func() { _ = s.unlink(temp) }()
	if err := s.packs.writeWhole(temp, append(whole, table.Tail()...), true); err != nil {
		return err
	}
	if err := errors.Join(s.fs.Rename(temp, path), s.syncNames()); err != nil {
		return err
	}
	s.packs.moveAll(keys, rows, old, s.packs.enter(key, path, table))
	if len(s.packs.inUse(old)) > 0 { // A twin has no record just now.
		return ErrOpen
	}
	return nil
}

// moveAll moves some keys to rows of another pack, unless they have lost their places meanwhile.
func (p *packFS) moveAll(keys []source.Key, rows []int, from, to *storedPack) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, key := range keys {
		if at := p.places[key]; at != nil && at.pack == from {
			at.names--
			p.places[key] = &to.slots[rows[i]]
			to.slots[rows[i]].names++
		}
	}
}

// forgetPacked is erase for a packed file, and reports whether the key was that of one.
func (s *Store) forgetPacked(key source.Key) bool {
	s.packs.markUntidy()
	if !s.packs.move(key, nil) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records.remove(key)
	return true
}

// linkOver makes a name lead to the data at a path, whether or not it is taken. The caller syncs the directory.
func (s *Store) linkOver(path, name string) error {
	if err := s.link(path, name); !errors.Is(err, fs.ErrExist) {
		return err
	}
	temp := s.tempPath()
	if err := s.link(path, temp); err != nil {
		return err
	}
	return errors.Join(s.fs.Rename(temp, name), s.unlink(temp))
}

// GiveWay gives back the room that is reserved for some files, since their pack is about to take it.
func (s *Store) GiveWay(files []source.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range files {
		s.redeem(key)
	}
}

// usePacks gives the store its filesystem.
func (s *Store) usePacks(fsys vfs.FS) {
	s.packs = newPackFS(fsys)
	s.fs, s.packs.loosened = s.packs, func(key source.Key) {
		if s.OnNew != nil { // It may have had no mark of its own.
			s.OnNew(key)
		}
	}
	s.PackHooks = PackHooks{
		Before: func(source.Key, []source.Key, []source.Key) error { return nil },
		After:  func(source.Key, []Record) {},
		Gone:   func(source.Key) {},
	}
}

// HasAll is Has for all of some files.
func (s *Store) HasAll(keys []source.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(keys, func(key source.Key) bool { return !s.records.has(key) })
}

package storage

import (
	"context"
	"io"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// twins returns the keys that were sealed with the given content. Their data may have changed since, so the caller must
// verify it.
func (s *Store) twins(sum manifest.Hash, size int64) []source.Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.records.twins(contentKey(sum, size))
}

// Twins returns the keys that were sealed with the content of a SHA-256 key.
func (s *Store) Twins(key source.Key) []source.Key { return s.twins(key.Digest, key.Size) }

// Alike returns a key, and then the others that were sealed with its content. It does no I/O.
func (s *Store) Alike(key source.Key) []source.Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	content := contentKey(s.records.byKey[key].sum, key.Size)
	if key.Kind == source.SHA256 { // Its record has no digest while it is damaged.
		content = key
	}
	return append([]source.Key{key}, slices.DeleteFunc(s.records.twins(content), func(twin source.Key) bool { return twin == key })...)
}

// StoredAs returns a key under which the content of a SHA-256 key is sealed, if there is one. It prefers the key itself.
func (s *Store) StoredAs(key source.Key) (_ source.Key, stored bool) {
	twins := s.twins(key.Digest, key.Size)
	if len(twins) == 0 || slices.Contains(twins, key) {
		return key, len(twins) > 0
	}
	return twins[0], true
}

// announceTwins calls OnTwin for each of a key's twins.
func (s *Store) announceTwins(key source.Key, twins []source.Key) error {
	for _, twin := range twins {
		if s.OnTwin == nil || twin == key {
			continue
		}
		if err := s.OnTwin(key, twin); err != nil {
			return err
		}
	}
	return nil
}

// borrow links a twin's data and copies its claims to a key that has no data, and reports whether it did. The data is
// then verified like any other.
func (s *Store) borrow(key source.Key) bool {
	if key.Kind != source.SHA256 {
		return false
	}
	twins := s.twins(key.Digest, key.Size)
	if s.announceTwins(key, twins) != nil {
		return false
	}
	for _, twin := range twins {
		from, err := s.openLedger(twin, vfs.Read)
		if err != nil {
			continue
		}
		claims, _ := ledger{from}.claims(key.Layout().Pieces())
		err = s.writeLedgers([]source.Key{key}, header{used: now()}, claims, s.annexOf(from, key.Layout()))
		_ = from.Close()
		if err == nil && s.link(s.path(twin, sealedSuffix), s.path(key, sealedSuffix)) == nil {
			return true
		}
	}
	return false
}

// linkTwin looks for a sealed file with exactly the bytes of data. It returns a temporary link to that file and its
// mark from before the comparison, or "" if there is none. Reusing the older inode saves space, since its deliveries
// keep it on the disk anyway. But an overwritable one will not do if the data is kept, which may change during the comparison.
func (s *Store) linkTwin(ctx context.Context, sum manifest.Hash, data io.ReaderAt, size int64, kept func() bool) (string, mark) {
	twins := s.twins(sum, size)
	if own := contentKey(sum, size); s.isolated(own) && slices.Contains(twins, own) { // Its keeper is watching that inode.
		twins = []source.Key{own}
	}
	for _, twin := range twins {
		overwritable := s.Overwritable(twin)
		if overwritable && kept() {
			continue
		}
		temp := s.tempPath()
		if s.link(s.path(twin, sealedSuffix), temp) != nil {
			continue
		}
		if info, err := s.fs.Stat(temp); err == nil && info.Size == size && s.equal(ctx, temp, data, size) && (!overwritable || !kept()) {
			return temp, markOf(info)
		}
		_ = s.unlink(temp)
	}
	return "", mark{}
}

// GatherTwins gives a file that has just been verified those of its closed twins that have inodes of their own, as after a
// restore without hard links. The quota counts them once. Inodes that anybody else has, or watches, are left as they are.
func (f *File) GatherTwins(ctx context.Context) error {
	s := f.store
	return f.change(ctx, func(ctx context.Context) (err error) {
		together := s.namesOf(f.key, f.stamp)
		for _, twin := range s.Alike(f.key)[1:] {
			apart := err == nil && f.frozen && !f.spoilt && slices.Contains(together, f.key) && !slices.Contains(together, twin)
			if _, isRow := f.data.(packedFile); apart && !isRow && !s.isolated(twin) && !s.Exposed(twin) && !s.Exposed(f.key) && !f.data.HasWriter() {
				err = s.follow(ctx, twin, f)
			}
		}
		return err
	})
}

// takeFromTwin reports whether it could copy a piece from a twin. The caller holds changing.
func (f *File) takeFromTwin(ctx context.Context, piece int, claim Claim) bool {
	f.tryTwins(func(twin io.ReaderAt) bool {
		_, err := f.provePiece(ctx, twin, piece, claim)
		return err == nil && f.endShut() == nil && f.copyPiece(ctx, twin, piece, claim) == nil
	})
	_, held := f.Claim(piece)
	return held
}

// tryTwins calls try with the data of each twin that has another inode, until that succeeds. The caller holds changing.
func (f *File) tryTwins(try func(twin io.ReaderAt) bool) {
	for _, twin := range f.store.Alike(f.key)[1:] {
		data, err := f.store.fs.Open(f.store.Path(twin), vfs.Read)
		if err != nil {
			continue
		}
		info, err := data.Stat()
		done := err == nil && info.Inode != f.stamp.Inode && try(data)
		if _ = data.Close(); done {
			return
		}
	}
}

// equal reports whether the file at path starts with the bytes of data, durably.
func (s *Store) equal(ctx context.Context, path string, data io.ReaderAt, size int64) bool {
	other, err := s.fs.Open(path, vfs.Read)
	if err != nil {
		return false
	}
	defer other.Close()
	if syncFile(other) != nil {
		return false
	}
	other.Evict() // Its copy is about to be dropped, so what counts is what the disk has.
	return vfs.SameBytes(ctx, other, data, size)
}

// writeLedgers writes the whole ledgers of some twins that are not open, and syncs them together with any other files. A header
// with hashes must be one that the caller has proven.
func (s *Store) writeLedgers(keys []source.Key, h header, claims []Claim, from annex, unsynced ...vfs.File) error {
	for _, key := range keys {
		file, err := s.openLedger(key, vfs.Update)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := (ledger{file}).putClaims(claims); err != nil {
			return err
		}
		if err := (ledger{file}).putHeader(h); err != nil {
			return err
		}
		if from.copyTo(file); !h.sum.IsZero() {
			s.annexOf(file, key.Layout()).vouch(key, h)
		}
		unsynced = append(slices.Clip(unsynced), file)
	}
	return syncFile(unsynced...)
}

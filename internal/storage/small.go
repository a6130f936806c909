package storage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Opening a file costs ten times as much as reading and hashing a small one, and a release may have 100,000.

// Small reports whether a file of some size has at most one piece.
func Small(size int64) bool { return size <= manifest.MinPieceLength }

// Path returns where a file's data is once it is sealed.
func (s *Store) Path(key source.Key) string { return s.path(key, sealedSuffix) }

// Retain keeps a file from being removed until release is called. It does no I/O.
func (s *Store) Retain(key source.Key) (release func()) {
	count := func(change int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.changeClaim(key, change, 0)
	}
	count(1)
	return func() { count(-1) }
}

// CheckSmall is the check before a delivery, for a small file that is sealed, whether or not it is open. It reads the file from
// the disk, hashes it, and records the use. If anything is amiss it reports false, and leaves the rest to Open and Seal.
func (s *Store) CheckSmall(ctx context.Context, key source.Key) (_ Record, ok bool) {
	return s.checkSmall(ctx, key, nil)
}

// checkSmall is CheckSmall, and copies the bytes that it has verified into content, unless that is nil.
func (s *Store) checkSmall(ctx context.Context, key source.Key, content []byte) (_ Record, ok bool) {
	f, err := s.acquire(ctx, key)
	if err != nil {
		return Record{}, false
	}
	if f == nil {
		defer s.release(key, nil)
	}
	record, _ := s.Record(key)
	if !record.Proven {
		return Record{}, false
	}
	info, ok := s.readSmall(ctx, record, content)
	if ok && f != nil {
		ok = f.Touch() == nil
	} else if ok {
		ok = s.touchClosed(key) == nil
	}
	if !ok {
		return Record{}, false
	}
	record.Version, record.Unshared = Version{info.Modified, info.Touched}, true
	return record, true
}

// readSmall reports whether the disk has a record's content, in an inode that only the store can reach. It describes that.
func (s *Store) readSmall(ctx context.Context, r Record, content []byte) (_ vfs.Info, right bool) {
	data, err := s.fs.Open(s.Path(r.Key), vfs.Read)
	if err != nil {
		return vfs.Info{}, false
	}
	defer data.Close()
	info, err := data.Stat()
	if err != nil || info.Size != r.Key.Size || info.Links > 1 && info.Links > len(s.namesOf(r.Key, info)) || data.HasWriter() {
		return info, false
	}
	data.Evict() // The cache can hide decay.
	sum, root, err := hashSmall(ctx, r.Key, teeAt{data, content})
	return info, err == nil && sum == r.SHA256 && root == r.Root
}

// hashSmall returns the hashes of a small file, from one read. It fails with ErrDigest unless that matches its key.
func hashSmall(ctx context.Context, key source.Key, data io.ReaderAt) (sum, root manifest.Hash, _ error) {
	if key.Size == 0 {
		sum = sha256.Sum256(nil)
		return sum, root, checkDigest(ctx, key, data, sum)
	}
	err := eachSpan(ctx, data, 0, key.Size, spanLength, func(all []byte, _ int64) error {
		p := newPieceHasher(key.Layout(), 0, sha256x.Initial(), nil, nil)
		p.add(all)
		found := p.proof()
		sum, root = manifest.Hash(found.end), found.Hash
		return checkDigest(ctx, key, bytes.NewReader(all), sum)
	})
	return sum, root, err
}

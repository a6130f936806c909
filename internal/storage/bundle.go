package storage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"os"
	"sync"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file reads small files for a delivery, packed or not. Their bytes go through memory, since a pack's descriptor would give away
// the other files in it.

var packBuffers = sync.Pool{New: func() any { return new([pack.MaxSize]byte) }}

// PackBuffer returns memory for at most [pack.MaxSize] bytes. It holds whatever it held before.
func PackBuffer(length int64) (_ []byte, release func()) {
	buffer := packBuffers.Get().(*[pack.MaxSize]byte)
	return buffer[:length], func() { packBuffers.Put(buffer) }
}

// Bundle is some small files that have just been read from the disk, and verified.
type Bundle struct {
	// Records and Contents have an element for each file. Both are zero if anything is amiss with it.
	Records  []Record
	Contents [][]byte
	// Release ends the use of Contents.
	Release func()
}

// ReadSmall is CheckSmall for files that have at most [pack.MaxSize] bytes together. It reads each of their packs once.
func (s *Store) ReadSmall(ctx context.Context, keys []source.Key) Bundle {
	buffer, release := PackBuffer(pack.MaxSize)
	b := Bundle{make([]Record, len(keys)), make([][]byte, len(keys)), release}
	packs := map[*storedPack][]int{}
	places := make([]*slot, len(keys))
	for i, key := range keys {
		b.Contents[i], buffer = buffer[:key.Size:key.Size], buffer[key.Size:]
		if places[i] = s.packs.place(key); places[i] != nil {
			packs[places[i].pack] = append(packs[places[i].pack], i)
		} else if s.IsSealed(key) {
			b.Records[i], _ = s.checkSmall(ctx, key, b.Contents[i])
		}
	}
	for p, indexes := range packs {
		s.readPacked(ctx, p, indexes, func(i int) (source.Key, *slot) { return keys[i], places[i] }, b)
	}
	for i, r := range b.Records {
		if !r.Sealed {
			b.Contents[i] = nil
		}
	}
	return b
}

// readPacked fills in the elements of a bundle that are in one pack, and records their use.
func (s *Store) readPacked(ctx context.Context, p *storedPack, indexes []int, file func(int) (source.Key, *slot), b Bundle) {
	data, err := s.fs.Open(s.packs.pathOf(p), vfs.Read)
	if err != nil {
		return
	}
	defer data.Close()
	info, err := data.Stat()
	if err != nil {
		return
	}
	start, end := p.key.Size, int64(0)
	for _, i := range indexes {
		key, at := file(i)
		start, end = min(start, int64(at.offset)), max(end, int64(at.offset)+key.Size)
	}
	span, release := PackBuffer(end - start)
	defer release()
	data.Evict() // The cache can hide decay.
	n, _ := data.ReadAt(span, start)
	noteProgress(ctx)
	used := make([]source.Key, 0, len(indexes))
	for _, i := range indexes {
		key, at := file(i)
		record, _ := s.Record(key)
		offset := int64(at.offset) - start
		if record.Proven && offset+key.Size <= int64(n) && matches(ctx, record, span[offset:][:key.Size]) {
			copy(b.Contents[i], span[offset:])
			record.Version, record.Unshared = Version{info.Modified, info.Modified}, true
			b.Records[i], used = record, append(used, key)
		}
	}
	s.touchAll(used)
}

// matches reports whether some bytes are those of a record, and of its key.
func matches(ctx context.Context, r Record, content []byte) bool {
	sum := manifest.Hash(sha256.Sum256(content))
	return sum == r.SHA256 && smallRoot(content, sum) == r.Root && checkDigest(ctx, r.Key, bytes.NewReader(content), sum) == nil
}

// smallRoot returns the root of a small file, given its SHA-256.
func smallRoot(content []byte, sum manifest.Hash) manifest.Hash {
	if len(content) > 0 && len(content) <= manifest.BlockLength { // Its tree is one leaf.
		return sum
	}
	return manifest.HashPiece(manifest.LayoutOf(int64(len(content))), content)
}

// touchAll is Touch for some small files that are sealed.
func (s *Store) touchAll(keys []source.Key) {
	used := now().UnixNano()
	s.mu.Lock()
	for _, key := range keys {
		if p, found := s.records.byKey[key]; found {
			p.used = used
			s.records.byKey[key], s.records.unindexed = p, true
		}
	}
	s.mu.Unlock()
	s.indexUse(keys...)
}

// OpenData opens a sealed file for reading, at a path that [Store.Path] or [File.Path] has given. A packed file has no inode, so
// the result is then a copy in memory, with the date of its record's Version.
func (s *Store) OpenData(path string) (*os.File, error) {
	if _, at := s.packs.find(path); at == nil {
		return vfs.OpenFile(path, os.O_RDONLY, 0)
	}
	info, err := s.fs.Stat(path)
	if err != nil {
		return nil, err
	}
	content, err := vfs.ReadFile(s.fs, path)
	if err != nil {
		return nil, err
	}
	file, err := vfs.MemoryFile(content)
	if err == nil {
		_ = vfs.SetDate(file, info.Modified) // Only a command that compares the dates would notice, and that fails loudly.
	}
	return file, err
}

// Stat describes a file's sealed data.
func (s *Store) Stat(key source.Key) (vfs.Info, error) { return s.fs.Stat(s.Path(key)) }

// teeAt keeps a copy of what is read from a file.
type teeAt struct {
	io.ReaderAt
	copied []byte
}

func (t teeAt) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.ReaderAt.ReadAt(p, offset)
	if t.copied != nil {
		copy(t.copied[offset:], p[:n])
	}
	return n, err
}

// IsContent reports whether some bytes are those of a file that fits in a pack.
func IsContent(ctx context.Context, key source.Key, content []byte) bool {
	var sum manifest.Hash
	if key.Kind == source.SHA256 {
		sum = sha256.Sum256(content)
	}
	return checkDigest(ctx, key, bytes.NewReader(content), sum) == nil
}

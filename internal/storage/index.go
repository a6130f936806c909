package storage

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"path/filepath"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A small file whose key can check it has no ledger. Its record is in the index, which is one file for them all and is
// written now and then. Uses are appended in between, and the last entry of a key counts.
//
// Invariant: the index only saves time. A sealed file that it lacks, or describes otherwise, is hashed as the store opens.

// indexed reports whether a key's record is in the index, and not in a ledger.
func indexed(key source.Key) bool {
	return Small(key.Size) && key.Kind != source.URL && key.Kind != source.Pack
}

// indexEntrySize is that of a key, a header and a CRC-32.
const indexEntrySize = 1 + 3*32 + 4*8 + 4

func appendIndexEntry(b []byte, key source.Key, p packedRecord) []byte {
	start := len(b)
	b = append(b, byte(key.Kind))
	for _, hash := range []manifest.Hash{key.Digest, p.sum, p.root} {
		b = append(b, hash[:]...)
	}
	for _, number := range []int64{key.Size, p.used, p.closed.inode, p.closed.modified} {
		b = binary.BigEndian.AppendUint64(b, uint64(number))
	}
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b[start:]))
}

func decodeIndexEntry(b [indexEntrySize]byte) (key source.Key, p packedRecord, intact bool) {
	hash := func(i int) manifest.Hash { return manifest.Hash(b[1+32*i:]) }
	number := func(i int) int64 { return int64(binary.BigEndian.Uint64(b[1+3*32+8*i:])) }
	key = source.Key{Kind: source.Kind(b[0]), Digest: hash(0), Size: number(0)}
	p = packedRecord{sum: hash(1), root: hash(2), used: number(1), closed: mark{number(2), number(3)}}
	return key, p, bytes.Equal(appendIndexEntry(nil, key, p), b[:])
}

func (s *Store) indexPath() string { return filepath.Join(filepath.Dir(s.content), "index") }

// readIndex returns the entries that can be read.
func (s *Store) readIndex() map[source.Key]packedRecord {
	index := map[source.Key]packedRecord{}
	file, err := s.fs.Open(s.indexPath(), vfs.Read)
	if err != nil {
		return index
	}
	defer file.Close()
	r := bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), spanLength)
	for {
		var b [indexEntrySize]byte
		if _, err := io.ReadFull(r, b[:]); err != nil {
			return index
		} else if key, p, intact := decodeIndexEntry(b); intact {
			index[key] = p
		}
	}
}

// KeepIndex saves the index from time to time, until ctx ends. A long one is saved less often.
func (s *Store) KeepIndex(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(30*time.Second + time.Duration(s.Len())*time.Millisecond/2):
			s.saveIndex()
		}
	}
}

// saveIndex writes down what the store knows of its small files, if that has changed. Close does so too. It needs no sync,
// and a failure costs only time at the next start.
func (s *Store) saveIndex() {
	s.indexing.Lock()
	defer s.indexing.Unlock()
	entries, changed := s.encodeIndex()
	if !changed {
		return
	}
	temp := s.indexPath() + ".new"
	file, err := s.fs.Open(temp, vfs.Update)
	if err == nil {
		_, err = file.WriteAt(entries, 0)
		err = errors.Join(err, file.Truncate(int64(len(entries))), file.Close())
	}
	if err != nil || s.fs.Rename(temp, s.indexPath()) != nil {
		_ = s.unlink(temp)
	}
}

// indexUse appends the entries of some sealed files, so that their last use outlasts a kill as that in a ledger does.
func (s *Store) indexUse(keys ...source.Key) {
	s.indexing.Lock()
	defer s.indexing.Unlock()
	entries := make([]byte, 0, len(keys)*indexEntrySize)
	s.mu.Lock()
	for _, key := range keys {
		if p := s.records.byKey[key]; !p.sum.IsZero() {
			entries = appendIndexEntry(entries, key, p)
		}
	}
	s.mu.Unlock()
	if len(entries) == 0 {
		return
	}
	file, err := s.fs.Open(s.indexPath(), vfs.Update)
	if err != nil {
		return // A disk that takes no writes must still deliver.
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil {
		_, _ = file.WriteAt(entries, info.Size-info.Size%indexEntrySize)
	}
}

func (s *Store) encodeIndex() (entries []byte, changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.records.unindexed {
		return nil, false
	}
	s.records.unindexed = false
	entries = make([]byte, 0, len(s.records.byKey)*indexEntrySize)
	for key, p := range s.records.byKey {
		if indexed(key) && !p.sum.IsZero() {
			entries = appendIndexEntry(entries, key, p)
		}
	}
	return entries, true
}

// proveIndexed returns the record of a sealed file that the index does not vouch for, if it matches its key.
func (s *Store) proveIndexed(key source.Key, used time.Time) (_ Record, ok bool) {
	data, err := s.fs.Open(s.Path(key), vfs.Read)
	if err != nil {
		return Record{}, false
	}
	defer data.Close()
	info, err := data.Stat()
	if err != nil || info.Size != key.Size {
		return Record{}, false
	}
	sum, root, err := hashSmall(context.Background(), key, data)
	record := header{sum, root, used, markOf(info)}.record(key)
	record.Proven = true
	return record, err == nil
}

// openLedger opens a key's ledger. That of an indexed key is made up from its record, and lasts only while it is open.
func (s *Store) openLedger(key source.Key, access vfs.Access) (vfs.File, error) {
	if !indexed(key) {
		return s.fs.Open(s.path(key, ledgerSuffix), access)
	}
	l := ledger{new(memoryLedger)}
	r, _ := s.Record(key)
	if !r.Sealed {
		return l.File, nil
	}
	return l.File, errors.Join(l.putHeader(header{r.SHA256, r.Root, r.Used, r.closed}), l.putClaim(0, Claim{r.Root, sha256x.Initial()}))
}

// memoryLedger has the slots of a header and of one claim, and only the methods of a vfs.File that a ledger needs.
type memoryLedger struct {
	vfs.File
	mu    sync.Mutex
	slots [2 * entrySize]byte
}

func (m *memoryLedger) ReadAt(p []byte, offset int64) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return bytes.NewReader(m.slots[:]).ReadAt(p, offset)
}

func (m *memoryLedger) WriteAt(p []byte, offset int64) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return copy(m.slots[offset:], p), nil
}

func (*memoryLedger) Truncate(int64) error { return nil }
func (*memoryLedger) Sync() error          { return nil }
func (*memoryLedger) Evict()               {}
func (*memoryLedger) Close() error         { return nil }

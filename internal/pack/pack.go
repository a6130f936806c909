// Package pack joins small files into packs. A pack is an ordinary file of the swarm, so a release of many small files costs the
// site only as much as one of a few large ones.
//
// Which files form a pack follows from the listing alone (plan.go), so machines agree on that without a message. A pack's key
// covers the keys of its files, and the pack is right exactly if each of those files is. No identifier depends on packs.
//
// A pack has these bytes. The table comes twice, so that one damaged sector does not lose all the files.
//
//	count  table  the files' contents, in order  table  count
//
// The table has the kind, the digest and the size of each file's key. Counts and sizes take four bytes, and are big-endian.
//
// The package does no I/O.
package pack

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// MaxSize bounds a pack. Each is therefore [source.Key.Tiny], as its files are.
	MaxSize = 7 * manifest.MinPieceLength
	// MaxFileSize bounds a file in a pack.
	MaxFileSize = manifest.MinPieceLength / 2

	countLength = 4
	rowLength   = 1 + len(manifest.Hash{}) + 4
)

// ErrDamaged reports that neither of a pack's tables matches its key.
var ErrDamaged = errors.New("the pack's table is damaged")

// Table is the keys of a pack's files, in order. No key comes twice.
type Table []source.Key

// Fits reports whether a file may be in a pack: it is small but not empty, and its key alone can check it.
func Fits(key source.Key) bool {
	return FitsSize(key.Size) && key.Valid() && key.Kind != source.URL && key.Kind != source.Pack && !key.InParts()
}

// FitsSize is the part of Fits that needs only a file's size.
func FitsSize(size int64) bool { return size > 0 && size <= MaxFileSize }

// Key returns the key of the pack.
func (t Table) Key() source.Key {
	return source.Key{Kind: source.Pack, Digest: sha256.Sum256(t.appendRows(nil)), Size: Overhead(len(t)) + t.Bytes()}
}

// Overhead returns how many bytes a pack of so many files has beside their contents.
func Overhead(files int) int64 { return 2 * int64(countLength+files*rowLength) }

// Start returns the offset of the first file.
func (t Table) Start() int64 { return int64(countLength + len(t)*rowLength) }

// Bytes returns the sum of the files' sizes.
func (t Table) Bytes() (sum int64) {
	for _, key := range t {
		sum += key.Size
	}
	return sum
}

// Head returns the bytes before the first file.
func (t Table) Head() []byte { return t.appendRows(t.appendCount(nil)) }

// Tail returns the bytes after the last file.
func (t Table) Tail() []byte { return t.appendCount(t.appendRows(nil)) }

func (t Table) appendCount(b []byte) []byte { return binary.BigEndian.AppendUint32(b, uint32(len(t))) }

func (t Table) appendRows(b []byte) []byte {
	b = append(make([]byte, 0, int64(len(b))+t.Start()), b...)
	for _, key := range t {
		b = binary.BigEndian.AppendUint32(append(append(b, byte(key.Kind)), key.Digest[:]...), uint32(key.Size))
	}
	return b
}

// ReadTable returns the table of the pack that a key names. It fails with ErrDamaged only if every read has worked.
func ReadTable(key source.Key, data io.ReaderAt) (Table, error) {
	t, headErr := readTable(key, data, true)
	if headErr == nil {
		return t, nil
	}
	t, err := readTable(key, data, false)
	if errors.Is(err, ErrDamaged) {
		err = headErr
	}
	return t, err
}

func readTable(key source.Key, data io.ReaderAt, head bool) (Table, error) {
	read := func(skip, length int64) ([]byte, error) {
		if skip+length > min(key.Size, MaxSize)/2 {
			return nil, ErrDamaged
		}
		b, offset := make([]byte, length), skip
		if !head {
			offset = key.Size - skip - length
		}
		if n, err := data.ReadAt(b, offset); n < len(b) && errors.Is(err, io.EOF) {
			return nil, ErrDamaged
		} else if n < len(b) {
			return nil, err
		}
		return b, nil
	}
	count, err := read(0, countLength)
	if err != nil {
		return nil, err
	}
	rows, err := read(countLength, int64(binary.BigEndian.Uint32(count))*int64(rowLength))
	if err != nil {
		return nil, err
	}
	return parseRows(key, rows)
}

func parseRows(key source.Key, rows []byte) (Table, error) {
	t, seen := make(Table, len(rows)/rowLength), make(map[source.Key]bool, len(rows)/rowLength)
	for i := range t {
		row := rows[i*rowLength:][:rowLength]
		t[i] = source.Key{Kind: source.Kind(row[0]), Digest: manifest.Hash(row[1:]), Size: int64(binary.BigEndian.Uint32(row[rowLength-4:]))}
		if !Fits(t[i]) || seen[t[i]] {
			return nil, ErrDamaged
		}
		seen[t[i]] = true
	}
	if len(t) == 0 || key.Size > MaxSize || t.Key() != key {
		return nil, ErrDamaged
	}
	return t, nil
}

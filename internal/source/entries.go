package source

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// MaxFiles bounds the files of a listing, and MaxPathBytes the sum of their paths' lengths.
const (
	MaxFiles     = 1_000_000
	MaxPathBytes = 120 << 20
)

// AppendEntries encodes a list of files ten times as fast as JSON does. Each entry has its key, its root, its path, its GitOID, and
// then the rest of its fields in JSON, unless those are all zero.
func AppendEntries(b []byte, files []Entry) []byte {
	b = binary.AppendUvarint(b, uint64(len(files)))
	for i := range files {
		e := &files[i]
		b = append(append(append(b, byte(e.Key.Kind)), e.Key.Digest[:]...), e.Root[:]...)
		b = appendCounted(appendCounted(binary.AppendUvarint(b, uint64(e.Key.Size)), e.Path), e.GitOID)
		var rest []byte
		if *e != (Entry{Path: e.Path, Key: e.Key, Root: e.Root, GitOID: e.GitOID}) {
			others := *e
			others.Path, others.Key, others.Root, others.GitOID = "", Key{}, manifest.Hash{}, ""
			rest, _ = json.Marshal(others) // It has only strings and flags.
		}
		b = appendCounted(b, rest)
	}
	return b
}

func appendCounted[T string | []byte](b []byte, text T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

var errMalformedEntries = errors.New("a list of files is malformed")

// ParseEntries reverses AppendEntries.
func ParseEntries(b []byte) ([]Entry, error) {
	const hashLength = len(manifest.Hash{})
	const fixed = 1 + 2*hashLength
	r := entryReader{rest: b}
	count := r.number()
	if count > uint64(len(r.rest)/fixed) {
		return nil, errMalformedEntries
	}
	files := make([]Entry, count)
	for i := range files {
		head := r.take(uint64(fixed))
		size, path, oid, rest := r.number(), r.counted(), r.counted(), r.counted()
		e := &files[i]
		if r.failed || len(rest) > 0 && json.Unmarshal(rest, e) != nil {
			return nil, errMalformedEntries
		}
		e.Key, e.Root = Key{Kind(head[0]), manifest.Hash(head[1:]), int64(size)}, manifest.Hash(head[1+hashLength:])
		if e.Path, e.GitOID = string(path), string(oid); !e.Key.Valid() {
			return nil, errMalformedEntries
		}
	}
	if r.failed || len(r.rest) > 0 {
		return nil, errMalformedEntries
	}
	return files, nil
}

// entryReader takes fields from the start of some bytes. Once they have run out, it has failed and returns nothing.
type entryReader struct {
	rest   []byte
	failed bool
}

func (r *entryReader) number() uint64 {
	number, length := binary.Uvarint(r.rest)
	r.rest, r.failed = r.rest[max(length, 0):], r.failed || length <= 0
	return number
}

func (r *entryReader) take(length uint64) (taken []byte) {
	if r.failed = r.failed || length > uint64(len(r.rest)); !r.failed {
		taken, r.rest = r.rest[:length], r.rest[length:]
	}
	return taken
}

func (r *entryReader) counted() []byte { return r.take(r.number()) }

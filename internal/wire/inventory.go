package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"github.com/kettle-swarm/kettle/internal/source"
)

// MaxInventoryKeys bounds the keys of an InventoryRequest.
const MaxInventoryKeys = 1024

// Fingerprint stands for a source key in eight bytes. Its lowest bit is zero, so that a list can keep a flag there.
type Fingerprint uint64

// FingerprintOf hashes a key. The hash is cryptographic because a hub may list any digest it likes, and must not be
// able to make one key pass for another.
func FingerprintOf(key source.Key) Fingerprint {
	var b [1 + len(key.Digest) + 8]byte
	b[0] = byte(key.Kind)
	copy(b[1:], key.Digest[:])
	binary.BigEndian.PutUint64(b[1+len(key.Digest):], uint64(key.Size))
	sum := sha256.Sum256(b[:])
	return Fingerprint(binary.BigEndian.Uint64(sum[:]) &^ 1)
}

// Fingerprints is a packed list of fingerprints, each with one flag.
type Fingerprints []byte

// Add appends a fingerprint.
func (l *Fingerprints) Add(f Fingerprint, flag bool) {
	if flag {
		f |= 1
	}
	*l = binary.BigEndian.AppendUint64(*l, uint64(f))
}

// All yields each fingerprint with its flag.
func (l Fingerprints) All() iter.Seq2[Fingerprint, bool] {
	return func(yield func(Fingerprint, bool) bool) {
		for rest := l; len(rest) >= 8; rest = rest[8:] {
			word := binary.BigEndian.Uint64(rest)
			if !yield(Fingerprint(word&^1), word&1 == 1) {
				return
			}
		}
	}
}

// Inventory is the part of a Report that lists stored files: whole files that the member is not using. A session's
// first report has one if the coordinator keeps an index of such files, and then leaves them out of its holdings.
type Inventory struct {
	// Files have their flag set if they are sealed. The others are unproven.
	Files Fingerprints `cbor:"1,keyasint,omitempty"`
	// More is set while the member has stored files that it has not listed in this session.
	More bool `cbor:"2,keyasint,omitzero"`
	// Answers is the ID of the last InventoryRequest that the member has received. This report completes the answer.
	Answers uint64 `cbor:"3,keyasint,omitzero"`
}

// InventoryRequest asks a member about its stored files. The answer is an Inventory in its next report.
type InventoryRequest struct {
	// ID rises from each request to the next.
	ID uint64 `cbor:"1,keyasint"`
	// Keys are files that the site needs now. The member lists those that it has.
	Keys []source.Key `cbor:"2,keyasint,omitempty"`
	// NextPage asks for some of the files that the member has not listed yet.
	NextPage bool `cbor:"3,keyasint,omitzero"`
}

// Tag stands for a member's address in four bytes. Zero stands for nobody.
type Tag uint32

// StoredFiles updates a replica's copy of which files are stored in the site.
type StoredFiles struct {
	// Added have their flag set if some member has the whole file. Without it, a member has had a part in the file.
	Added   Fingerprints `cbor:"1,keyasint,omitempty"`
	Removed Fingerprints `cbor:"2,keyasint,omitempty"`
	// Covered are the members that store no file beyond those of the copy and its accounts. Uncovered are those that
	// may store anything, because they have not finished listing their files. Unknown are those that are now neither.
	// A member is listed only if that may have changed.
	Unknown   []Addr `cbor:"7,keyasint,omitempty"`
	Covered   []Addr `cbor:"3,keyasint,omitempty"`
	Uncovered []Addr `cbor:"4,keyasint,omitempty"`
	// Holders has a packed Tag for each of Added.
	Holders []byte `cbor:"5,keyasint,omitempty"`
	// Paused are the members that seem to be paused. It replaces the earlier list.
	Paused []Tag `cbor:"6,keyasint,omitempty"`
}

// StoredFile is what a replica knows of a stored file.
type StoredFile struct {
	Whole bool
	// Holder, if set, is one of the members that store it.
	Holder Tag
}

// Add appends a file to Added.
func (s *StoredFiles) Add(f Fingerprint, file StoredFile) {
	s.Added.Add(f, file.Whole)
	s.Holders = binary.BigEndian.AppendUint32(s.Holders, uint32(file.Holder))
}

// All yields the files of Added.
func (s *StoredFiles) All() iter.Seq2[Fingerprint, StoredFile] {
	return func(yield func(Fingerprint, StoredFile) bool) {
		holders := s.Holders
		for f, whole := range s.Added.All() {
			file := StoredFile{Whole: whole}
			if len(holders) >= 4 {
				file.Holder, holders = Tag(binary.BigEndian.Uint32(holders)), holders[4:]
			}
			if !yield(f, file) {
				return
			}
		}
	}
}

package storage

import (
	"crypto/hmac"
	"encoding/binary"
	"io"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// annex is the end of a ledger, after its slots: a voucher, the progress of an audit, and then the tags and the
// midstates of each piece.
//
// Invariant: whatever is lost or damaged here costs only time. So it has no checksum, needs no sync, and reports no errors.
//
// A file of one piece has the zero annex, which keeps nothing. Hashing so little is as quick as fetching a tag.
type annex struct {
	file   vfs.File
	layout manifest.Layout
	secret *secret
}

func (s *Store) annexOf(ledger vfs.File, layout manifest.Layout) annex {
	if layout.Pieces() <= 1 {
		return annex{}
	}
	return annex{ledger, layout, s.secret}
}

// annex returns the annex of the file's ledger.
func (f *File) annex() annex {
	if f.store == nil { // It is a cache.
		return annex{}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.store.annexOf(f.ledger.File, f.layout)
}

// ledgerLength returns the length of a whole ledger.
func ledgerLength(layout manifest.Layout) int64 {
	a := annex{layout: layout}
	if layout.Pieces() <= 1 {
		return a.voucherAt()
	}
	return a.tagsAt(layout.Pieces())
}

func (a annex) voucherAt() int64 { return int64(a.layout.Pieces()+1) * entrySize }

func (a annex) auditedAt() int64 { return a.voucherAt() + tagLength }

const auditedLength = 4

func (a annex) tagsAt(piece int) int64 {
	return a.auditedAt() + auditedLength + int64(piece)*(tagsLength(a.layout.PieceLength)+int64(a.layout.MidstatesLength()))
}

func (a annex) midstatesAt(piece int) int64 {
	return a.tagsAt(piece) + tagsLength(a.layout.PieceLength)
}

// tagsLength returns the length of the tags of so many bytes.
func tagsLength(bytes int64) int64 { return (bytes + spanLength - 1) / spanLength * tagLength }

// read returns nil for bytes that were never written, or cannot be read.
func (a annex) read(offset, length int64) []byte {
	b := make([]byte, length)
	if n, _ := a.file.ReadAt(b, offset); !slices.ContainsFunc(b[:n], func(c byte) bool { return c != 0 }) {
		return nil
	}
	return b
}

// tags returns the unmasked tags of a piece, or nil. They fit no bytes unless they were made for that hash.
func (a annex) tags(piece int, hash manifest.Hash) []byte {
	if a.file == nil {
		return nil
	}
	tags := a.read(a.tagsAt(piece), tagsLength(a.layout.Length(piece)))
	a.secret.mask(tags, hash)
	return tags
}

func (a annex) midstates(piece int) []byte {
	if a.file == nil {
		return nil
	}
	return a.read(a.midstatesAt(piece), int64(a.layout.MidstatesLength()))
}

// put records the unmasked tags of a piece that has matched hash, and its midstates if there are any.
func (a annex) put(piece int, hash manifest.Hash, tags, midstates []byte) {
	if a.file == nil {
		return
	}
	b := slices.Concat(tags, make([]byte, int(tagsLength(a.layout.PieceLength))-len(tags)), midstates)
	a.secret.mask(b[:len(tags)], hash)
	_, _ = a.file.WriteAt(b, a.tagsAt(piece))
}

func (a annex) putMidstates(piece int, midstates []byte) {
	if a.file != nil {
		_, _ = a.file.WriteAt(midstates, a.midstatesAt(piece))
	}
}

// vouch records that this node has hashed the pieces with the header's root as a whole, and found the header's sum and
// the key's digest. Tags alone cannot show that, since a piece gets them whether or not its claim was true.
func (a annex) vouch(key source.Key, h header) {
	if a.file != nil {
		_, _ = a.file.WriteAt(a.voucher(key, h), a.voucherAt())
	}
}

// vouches reports whether vouch was called for that key, sum and root.
func (a annex) vouches(key source.Key, h header) bool {
	return a.file != nil && hmac.Equal(a.read(a.voucherAt(), tagLength), a.voucher(key, h))
}

func (a annex) voucher(key source.Key, h header) []byte {
	return a.secret.hmac(h.sum[:], h.root[:], []byte(key.String()))
}

// copyTo gives the annex to another ledger of the same content.
func (a annex) copyTo(ledger vfs.File) {
	if a.file != nil {
		start := a.voucherAt()
		_, _ = io.Copy(io.NewOffsetWriter(ledger, start), io.NewSectionReader(a.file, start, ledgerLength(a.layout)-start))
	}
}

// Midstates returns the hints with which a peer can hash a held piece faster, or nil; see manifest.LinkedHasher.
func (f *File) Midstates(piece int) []byte { return f.annex().midstates(piece) }

// SetAudited saves how many pieces from the start an audit has found equal to the origin's, until the file is sealed.
func (f *File) SetAudited(pieces int) {
	if a := f.annex(); a.file != nil {
		_, _ = a.file.WriteAt(binary.BigEndian.AppendUint32(nil, uint32(pieces)), a.auditedAt())
	}
}

// Audited returns what SetAudited saved, perhaps in an earlier process. It may be wrong, so it says only where to begin.
func (f *File) Audited() int {
	if a := f.annex(); a.file != nil {
		if saved := a.read(a.auditedAt(), auditedLength); saved != nil {
			return min(int(binary.BigEndian.Uint32(saved)), f.layout.Pieces())
		}
	}
	return 0
}

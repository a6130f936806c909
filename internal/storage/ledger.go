package storage

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// entrySize divides the size of a disk sector, so a power cut never leaves an entry half written.
const entrySize = 128

// Where an entry's fields start. The bytes between the last two are zero.
const (
	secondAt   = 32
	numbersAt  = 64
	slotAt     = 88
	checksumAt = entrySize - 4
)

// entry is the content of one slot of a ledger. An empty slot is all zeros.
type entry struct {
	first, second [32]byte
	numbers       [3]int64
}

func (e entry) encode(slot int) (b [entrySize]byte) {
	if e == (entry{}) {
		return b
	}
	copy(b[:], e.first[:])
	copy(b[secondAt:], e.second[:])
	for i, number := range e.numbers {
		binary.BigEndian.PutUint64(b[numbersAt+8*i:], uint64(number))
	}
	binary.BigEndian.PutUint32(b[slotAt:], uint32(slot))
	binary.BigEndian.PutUint32(b[checksumAt:], crc32.ChecksumIEEE(b[:checksumAt]))
	return b
}

// decodeEntry accepts exactly what encode produces for that slot.
func decodeEntry(b [entrySize]byte, slot int) (e entry, ok bool) {
	e = entry{first: [32]byte(b[:]), second: [32]byte(b[secondAt:])}
	for i := range e.numbers {
		e.numbers[i] = int64(binary.BigEndian.Uint64(b[numbersAt+8*i:]))
	}
	if e.encode(slot) != b {
		return entry{}, false
	}
	return e, true
}

// header is slot 0. Its hashes are zero until the file is sealed.
type header struct {
	sum, root manifest.Hash
	used      time.Time
	// closed identifies the sealed data as it was when it was last closed, verified and unchanged. It is zero while the
	// file is open, and therefore also after a crash.
	closed mark
}

// mark identifies one version of sealed data by its inode and modification time. It does not reveal a forged time, or
// decay of the disk.
type mark struct{ inode, modified int64 }

func markOf(info vfs.Info) mark { return mark{int64(info.Inode), info.Modified.UnixNano()} }

// showsUnchanged reports whether sealed data shows no change since it was proven.
func (h header) showsUnchanged(info vfs.Info, key source.Key) bool {
	return !h.sum.IsZero() && h.closed == markOf(info) && info.Size == key.Size
}

func (h header) record(key source.Key) Record {
	if h.sum.IsZero() {
		return Record{Key: key, Used: h.used}
	}
	id := manifest.FileID(key.Size, h.sum, h.root)
	return Record{Key: key, Sealed: true, SHA256: h.sum, Root: h.root, ID: id, Used: h.used, closed: h.closed}
}

// now returns the time as a header keeps it.
func now() time.Time { return time.Unix(0, time.Now().UnixNano()) }

// ledger is the file beside the data that holds a header, and then a slot for each piece's claim. It gives the hashes
// to check the data against, and is never evidence that the data is good.
type ledger struct{ vfs.File }

func (l ledger) put(slot int, e entry) error {
	b := e.encode(slot)
	_, err := l.WriteAt(b[:], int64(slot)*entrySize)
	return err
}

func (l ledger) putHeader(h header) error {
	return l.put(0, entry{h.sum, h.root, [3]int64{h.used.UnixNano(), h.closed.inode, h.closed.modified}})
}

// putClaim records a claim. The zero Claim empties the slot.
func (l ledger) putClaim(piece int, c Claim) error {
	return l.put(piece+1, entry{first: c.Hash, second: c.Start})
}

// slotsBuffer returns the size of a buffer for reading or writing so many slots.
func slotsBuffer(slots int) int { return min(slots, 512) * entrySize }

// putClaims records the claim of every piece.
func (l ledger) putClaims(claims []Claim) error {
	w := bufio.NewWriterSize(io.NewOffsetWriter(l, entrySize), slotsBuffer(len(claims)))
	for piece, c := range claims {
		b := entry{first: c.Hash, second: c.Start}.encode(piece + 1)
		_, _ = w.Write(b[:]) // Flush reports the error
	}
	return w.Flush()
}

// putHeldClaims records the claims of the held pieces, and leaves the other slots as they are.
func (l ledger) putHeldClaims(t *table) error {
	for piece := range t.held.EachSet() {
		if err := l.putClaim(int(piece), t.proofs[piece].Claim); err != nil {
			return err
		}
	}
	return nil
}

// header returns the header, and whether it could be read and is intact.
func (l ledger) header() (header, bool) {
	h, intact, _ := l.readHeader()
	return h, intact
}

// readHeader is header, for a caller that must not take one that could not be read for a lost one.
func (l ledger) readHeader() (h header, intact bool, _ error) {
	var b [entrySize]byte
	if n, err := l.ReadAt(b[:], 0); n < len(b) && !errors.Is(err, io.EOF) {
		return header{}, false, err
	}
	e, _ := decodeEntry(b, 0)
	if e == (entry{}) {
		return header{}, false, nil
	}
	return header{e.first, e.second, time.Unix(0, e.numbers[0]), mark{e.numbers[1], e.numbers[2]}}, true, nil
}

// claims returns a claim for each piece, zero where the slot is empty or
// damaged, and whether all the slots are intact.
func (l ledger) claims(pieces int) (claims []Claim, intact bool) {
	claims, intact, _ = l.readClaims(pieces)
	return claims, intact
}

// readClaims is claims, for a caller that must not take a slot that could not be read for an empty one.
func (l ledger) readClaims(pieces int) (claims []Claim, intact bool, _ error) {
	claims, intact = make([]Claim, pieces), true
	r := bufio.NewReaderSize(io.NewSectionReader(l, entrySize, int64(pieces)*entrySize), slotsBuffer(pieces))
	for piece := range claims {
		var b [entrySize]byte
		if _, err := io.ReadFull(r, b[:]); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return claims, false, nil
		} else if err != nil {
			return claims, false, err
		}
		e, ok := decodeEntry(b, piece+1)
		claims[piece], intact = Claim{e.first, sha256x.State(e.second)}, intact && ok
	}
	return claims, intact, nil
}

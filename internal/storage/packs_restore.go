package storage

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: no check gives up a file's data, and no Reread gives up on a file, before its spare rows have been tried. So it does not
// matter which copy a start takes for the data. A row that cannot be read, or one of a kept file that reads wrong, keeps the file's
// piece aside, as its data would.

// read returns the bytes of a row if they are right. It fails with ErrChanged if they are not.
func (s *slot) read(whole io.ReaderAt) ([]byte, error) {
	content := make([]byte, s.listed().Size)
	n, err := whole.ReadAt(content, int64(s.offset))
	switch {
	case n < len(content) && !errors.Is(err, io.EOF):
		return nil, &readError{int64(s.offset), err}
	case n < len(content) || !IsContent(context.Background(), s.listed(), content):
		return nil, ErrChanged
	}
	return content, nil
}

// rowReader reads rows of one pack from the disk, and not from the cache, which can hide decay.
type rowReader struct {
	store *Store
	pack  *storedPack
	data  vfs.File
	info  vfs.Info
}

// read is [slot.read]. A row of a pack that has been deleted is wrong.
func (r *rowReader) read(at *slot) ([]byte, error) {
	if r.data == nil {
		data, err := r.store.fs.Open(r.store.packs.pathOf(r.pack), vfs.Read)
		if errors.Is(err, fs.ErrNotExist) && r.store.checkContent() == nil {
			return nil, ErrChanged
		} else if err != nil {
			return nil, &readError{0, err}
		}
		data.Evict()
		r.data = data
		r.info, _ = data.Stat() // Without it, the next start reads the row again.
	}
	return at.read(r.data)
}

func (r *rowReader) close() {
	if r.data != nil {
		_ = r.data.Close()
	}
}

// readRow is [rowReader.read] for one row. It also describes the row.
func (s *Store) readRow(at *slot) ([]byte, vfs.Info, error) {
	rows := rowReader{store: s, pack: at.pack}
	defer rows.close()
	content, err := rows.read(at)
	return content, s.packs.describe(at, rows.info), err
}

// needsRows reports whether a file that has no piece must stay all the same, since a spare row may have it. The caller holds changing.
func (f *File) needsRows() bool {
	return len(f.store.packs.spares(f.key)) > 0 && (!errors.Is(f.rowFault, ErrChanged) || f.store.Kept(f.key))
}

// restore makes a spare row that is right the file's data, and reports whether there was one. The caller holds changing.
func (f *File) restore() bool {
	s := f.store
	var tried []*slot
	for f.rowFault = nil; ; {
		left := slices.DeleteFunc(s.packs.spares(f.key), func(at *slot) bool { return slices.Contains(tried, at) }) // Rows move meanwhile.
		if len(left) == 0 {
			return false
		}
		content, info, err := s.readRow(left[0])
		if tried = append(tried, left[0]); err == nil {
			known, _ := s.Record(f.key)
			r := provenRecord(f.key, content, orNow(known.Used))
			if r.closed = markOf(info); f.takeRow(r, left[0]) {
				return true
			}
		} else if !unreadable(f.rowFault) {
			f.rowFault = err
		}
	}
}

// withRowFault adds the fault of the spare rows to those of a file that is not whole, unless the disk has failed to read the data too.
// A file that has rows has one piece. The caller holds changing.
func (f *File) withRowFault(failed faults) faults {
	if f.rowFault == nil || failed.readError() != nil {
		return failed
	}
	return faults{0: f.rowFault}
}

// takeRow makes a row that is right the data of an open file, which is then whole and sealed, and reports whether it has. The caller
// holds changing.
func (f *File) takeRow(r Record, at *slot) bool {
	s := f.store
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.writing.Lock()
	defer f.writing.Unlock()
	if !s.moveIn(r, at) {
		return false
	}
	f.swap(packedFile{s.packs, at})
	h, claims := header{sum: r.SHA256, root: r.Root, used: r.Used}, []Claim{{r.Root, sha256x.Initial()}}
	_ = errors.Join(f.ledger.putHeader(h), f.ledger.putClaims(claims)) // That ledger is in memory.
	f.stamp, _ = f.data.Stat()                                         // After an error, the next check finds the data changed.
	f.named, f.spoilt, f.rowFault, f.proven = true, false, nil, time.Time{}
	f.mu.Lock()
	f.table, f.frozen, f.durable = sealedTable(f.layout, h, claims), true, f.key.Size
	clear(f.aside)
	clear(f.owners)
	f.drops++
	f.announce()
	f.mu.Unlock()
	s.setUnwritten(f.key, 0)
	f.setRecord(h.record(f.key))
	return true
}

// fallBack gives a key whose data is missing any spare row that is still there, unchecked. It returns what a Stat of that data does.
// The caller has acquired the key.
func (s *Store) fallBack(key source.Key) error {
	record, stored := s.Record(key)
	for _, at := range s.packs.spares(key) {
		if _, err := s.fs.Stat(s.packs.pathOf(at.pack)); stored && !errors.Is(err, fs.ErrNotExist) && s.packs.move(key, at) {
			record.Proven, record.closed = false, mark{}
			s.remember(record)
			return err
		}
	}
	return fs.ErrNotExist
}

func orNow(used time.Time) time.Time {
	if used.IsZero() {
		return now()
	}
	return used
}

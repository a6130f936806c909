package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: an error of the disk is no verdict on the bytes. A piece that cannot be read is put aside: it is not held,
// so it is neither counted nor offered, and it may be fetched again. But its claim and its bytes stay on the disk until
// they have been read and found wrong, or a replacement has been verified. In a kept file even a piece that
// reads wrong is only put aside, since a failing disk can return wrong bytes for a while too.
//
// The bytes stay where they are or, if a thaw has moved the other pieces to a new inode, in the spare. A row of a pack
// always stays where it is; see packs_restore.go.

// MayBeWhole reports whether a file that is not sealed may have all its bytes nonetheless, so that it is no abandoned download.
func (s *Store) MayBeWhole(key source.Key) bool {
	for _, suffix := range []string{sealedSuffix, spareSuffix} {
		if _, err := s.fs.Stat(s.path(key, suffix)); !errors.Is(err, fs.ErrNotExist) {
			return true
		}
	}
	if indexed(key) {
		_, info, _ := s.statData(key)
		return info.Allocated > 0 || len(s.packs.spares(key)) > 0
	}
	file, err := s.openLedger(key, vfs.Read)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	claims, _, err := ledger{file}.readClaims(key.Layout().Pieces())
	return err != nil || !slices.ContainsFunc(claims, func(c Claim) bool { return c.Hash.IsZero() })
}

// readError returns why some piece could not be read, or nil if all could.
func (failed faults) readError() error {
	for _, err := range failed {
		if !errors.Is(err, ErrChanged) {
			return err
		}
	}
	return nil
}

// worthKeeping returns the faults whose pieces are to be put aside.
func (f *File) worthKeeping(failed faults) faults {
	aside := maps.Clone(failed)
	if len(aside) > 0 && !f.store.Kept(f.key) {
		maps.DeleteFunc(aside, func(_ int, err error) bool { return errors.Is(err, ErrChanged) })
	}
	return aside
}

// mayHaveSpare reports whether a piece that the data lacks may be in a spare.
func (f *File) mayHaveSpare() bool {
	_, err := f.store.fs.Stat(f.store.path(f.key, spareSuffix))
	return !errors.Is(err, fs.ErrNotExist)
}

// Aside returns how many pieces have been put aside, and the error that reading one of them gave, if any did. It never
// waits for the disk.
func (f *File) Aside() (pieces int, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.aside), f.aside.readError()
}

// Reread tries the pieces that were put aside again, and holds those that are good. It reports whether any was.
func (f *File) Reread(ctx context.Context) (gained bool, err error) {
	err = f.change(ctx, func(ctx context.Context) error {
		f.mu.Lock()
		pieces := slices.Sorted(maps.Keys(f.aside))
		f.mu.Unlock()
		if gained = len(pieces) > 0 && f.restore(); gained {
			return nil
		}
		claims, _, claimsErr := f.ledger.readClaims(f.layout.Pieces())
		if claimsErr == nil {
			claimsErr = f.recoverClaims(ctx, pieces, claims)
		}
		failed := faults{}
		for _, piece := range pieces {
			fault := cmp.Or(claimsErr, ErrChanged)
			if !claims[piece].Hash.IsZero() {
				if fault = f.rereadPiece(ctx, piece, claims[piece]); fault != nil && f.takeFromTwin(ctx, piece, claims[piece]) {
					fault = nil
				}
			}
			if gained = gained || fault == nil; fault != nil {
				failed[piece] = fault
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if len(failed) > 0 {
			failed = f.worthKeeping(f.withRowFault(failed))
		}
		f.writing.Lock()
		defer f.writing.Unlock()
		f.mu.Lock()
		defer f.mu.Unlock()
		maps.DeleteFunc(failed, func(piece int, _ error) bool { return f.table.has(piece) })
		f.aside = failed
		return nil
	})
	return gained, err
}

// Mend is Reread for a file that no pull may come to seal. It seals a kept one that has become whole, and reports whether it did.
func (f *File) Mend(ctx context.Context) (sealed bool, _ error) {
	gained, err := f.Reread(ctx)
	if err == nil && gained && f.Held().All() && f.key.Kind != source.URL && f.store.Kept(f.key) {
		_, failure := f.Seal(ctx) // Else the next pull does.
		sealed = failure == nil
	}
	return sealed, err
}

// recoverClaims fills in the lost claims of some pieces, if those pieces and the held ones together match the file's digest.
// They do as soon as the bad ones among them have been fetched again. The caller holds changing.
func (f *File) recoverClaims(ctx context.Context, pieces []int, claims []Claim) error {
	pieces = slices.DeleteFunc(slices.Clone(pieces), func(piece int) bool { return !claims[piece].Hash.IsZero() })
	if len(pieces) == 0 || !indexed(f.key) && !f.store.Kept(f.key) { // An indexed file's claim is never on the disk.
		return nil
	}
	whole := patchwork{f.layout, f.Held(), f.data, f.data}
	if spare, err := f.store.fs.Open(f.store.path(f.key, spareSuffix), vfs.Read); err == nil {
		defer spare.Close()
		whole.rest = spare
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	t, err := f.salvage(ctx, watched{f, whole}, header{})
	if t == nil {
		f.tryTwins(func(twin io.ReaderAt) bool {
			t, _ = f.salvage(ctx, watched{f, twin}, header{})
			return t != nil
		})
	}
	if t == nil {
		return err
	}
	for _, piece := range pieces {
		claims[piece] = t.proofs[piece].Claim
		_ = f.ledger.putClaim(piece, claims[piece]) // If that fails, they are recovered again.
	}
	return nil
}

// patchwork reads the held pieces of a file from one place, and the rest from another.
type patchwork struct {
	layout     manifest.Layout
	held       *bitset.BitSet
	data, rest io.ReaderAt
}

func (p patchwork) ReadAt(b []byte, offset int64) (read int, err error) {
	for read < len(b) && err == nil {
		at, from := offset+int64(read), p.rest
		if p.held.Test(uint(at / p.layout.PieceLength)) {
			from = p.data
		}
		var n int
		n, err = from.ReadAt(b[read:][:min(int64(len(b)-read), p.layout.PieceLength-at%p.layout.PieceLength)], at)
		read += n
	}
	return read, err
}

// rereadPiece holds a piece if the data or the spare has it. The caller holds changing.
func (f *File) rereadPiece(ctx context.Context, piece int, claim Claim) error {
	found, fault := f.provePiece(ctx, f.data, piece, claim)
	if fault == nil {
		f.writing.Lock()
		defer f.writing.Unlock()
		if _, held := f.Claim(piece); !held {
			f.hold(piece, found)
			signal(f.dirty)
		}
		return nil
	}
	spare, err := f.store.fs.Open(f.store.path(f.key, spareSuffix), vfs.Read)
	if errors.Is(err, fs.ErrNotExist) {
		return fault
	} else if err != nil {
		return err
	}
	defer spare.Close()
	if _, err := f.provePiece(ctx, spare, piece, claim); err != nil {
		return err
	}
	if err := f.copyPiece(ctx, spare, piece, claim); err != nil {
		return err
	}
	if _, held := f.Claim(piece); !held {
		return ErrSuperseded // That writer may yet fail.
	}
	return nil
}

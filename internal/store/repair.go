package store

import (
	"context"
	"fmt"
	"io"

	"github.com/kettle-swarm/kettle/internal/disk"
	"github.com/kettle-swarm/kettle/internal/manifest"
)

// Recheck hashes a held piece again, and drops it unless it is good. See Drop.
func (f *File) Recheck(piece int) (ok bool, err error) {
	err = f.change(f.ctx, func(ctx context.Context) error {
		claim, held := f.Claim(piece)
		if !held {
			return nil
		}
		tree := manifest.NewPieceHasher(f.layout)
		if ok = streamPiece(ctx, tree, f.data, f.layout, piece) == nil && tree.Sum() == claim.Hash; ok {
			return nil
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		_, err := f.drop(ctx, []int{piece})
		return err
	})
	return ok, err
}

// Verify hashes every held piece again, on all cores, and drops the bad ones.
// After ErrDigest it tells a rotten disk from a wrong claim.
func (f *File) Verify(ctx context.Context) (dropped []int, err error) {
	err = f.change(ctx, func(ctx context.Context) error {
		bad, err := f.findBad(ctx)
		if err == nil {
			dropped, err = f.drop(ctx, bad)
		}
		return err
	})
	return dropped, err
}

// Adopt drops the held pieces whose hash is not the one in layer. It does not
// keep layer: later writes are checked against their own claims.
func (f *File) Adopt(layer []manifest.Hash) (dropped []int, err error) {
	if len(layer) != f.layout.Pieces() {
		return nil, fmt.Errorf("%w: %d hashes for %d pieces", ErrClaim, len(layer), f.layout.Pieces())
	}
	err = f.change(f.ctx, func(ctx context.Context) error {
		dropped, err = f.drop(ctx, differing(f.Layer(), layer))
		return err
	})
	return dropped, err
}

// Drop forgets a piece durably, so that it can be written again.
//
// A sealed file is unsealed: its pieces move to a fresh inode, which takes as
// long as a copy and drops any others that prove bad, so look at Held afterwards.
func (f *File) Drop(piece int) error {
	return f.change(f.ctx, func(ctx context.Context) error {
		if _, held := f.Claim(piece); !held {
			return nil
		}
		_, err := f.drop(ctx, []int{piece})
		return err
	})
}

// differing returns the pieces that ours has, and theirs lacks or disputes.
func differing(ours, theirs []manifest.Hash) (pieces []int) {
	for piece, hash := range ours {
		if !hash.IsZero() && hash != theirs[piece] {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// findBad returns the held pieces that no longer match their claims.
func (f *File) findBad(ctx context.Context) ([]int, error) {
	layer := f.Layer()
	claims := make([]Claim, len(layer))
	for piece, hash := range layer {
		claims[piece].Hash = hash
	}
	found, err := prove(ctx, f.data, f.layout, claims)
	return differing(layer, found.layer()), err
}

// drop forgets held pieces, and returns them with any that a thaw lost. The
// caller holds changing.
func (f *File) drop(ctx context.Context, pieces []int) ([]int, error) {
	if len(pieces) == 0 {
		return nil, nil
	}
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.writing.Lock()
	defer f.writing.Unlock()
	before := f.Layer()
	f.mu.Lock()
	for _, piece := range pieces {
		f.table.drop(piece)
		f.durable = max(0, f.durable-f.layout.Length(piece))
	}
	f.drops++
	f.announce()
	f.mu.Unlock()

	if err := f.forget(ctx, pieces); err != nil {
		return pieces, f.fail(err) // above all, a frozen file must refuse writers
	}
	return differing(before, f.Layer()), nil
}

func (f *File) forget(ctx context.Context, pieces []int) error {
	if f.frozen {
		if err := f.thaw(ctx); err != nil {
			return err
		}
	}
	for _, piece := range pieces {
		if err := f.ledger.putClaim(piece, Claim{}); err != nil {
			return err
		}
	}
	return f.syncAll()
}

// thaw moves the held pieces of a frozen file to a fresh inode that may be
// written. The old one may be a user's file too, and stays as it is. The caller
// holds changing, syncing and writing, or has not yet shared the file.
func (f *File) thaw(ctx context.Context) error {
	s, part := f.store, f.store.path(f.key, partSuffix)
	s.remember(Record{Key: f.key, Used: now()})
	if f.table.bytes == 0 {
		if err := s.unlink(f.Path()); err != nil { // nothing to keep, and its space may be needed
			return err
		}
	} else if err := s.admit(f.key, f.key.Size); err != nil {
		return err
	}
	fresh, err := s.fs.Open(part, disk.Update)
	if err != nil {
		return err
	}
	t, err := f.copyHeld(ctx, fresh)
	if err != nil {
		_, _ = fresh.Close(), s.unlink(part)
		return err
	}
	f.swap(fresh)
	f.frozen, f.named = false, false
	f.mu.Lock()
	f.table = t
	f.drops++
	f.durable = min(f.durable, t.bytes)
	f.announce()
	f.mu.Unlock()
	if f.stamp, err = fresh.Stat(); err != nil {
		return err
	}
	// The copy is durable before the original goes, and the original is durably
	// gone before anything new is written, since recovery would prefer it.
	if err := f.syncAll(); err != nil {
		return err
	}
	if err := s.unlink(f.Path()); err != nil {
		return err
	}
	if err := s.fs.SyncDir(s.content); err != nil {
		return err
	}
	return f.resetHeader()
}

// copyHeld copies the held pieces and proves the copy, since the original may be
// changing even now.
func (f *File) copyHeld(ctx context.Context, fresh disk.File) (*table, error) {
	if err := fresh.Truncate(f.key.Size); err != nil {
		return nil, err
	}
	claims := f.table.claims()
	for piece, claim := range claims {
		if claim.Hash.IsZero() {
			continue
		}
		dst := io.NewOffsetWriter(fresh, f.layout.Offset(piece))
		if err := streamPiece(ctx, dst, lenient{f.data}, f.layout, piece); err != nil {
			return nil, err
		}
	}
	return prove(ctx, fresh, f.layout, claims)
}

// lenient reads zeros in place of what cannot be read.
type lenient struct{ io.ReaderAt }

func (l lenient) ReadAt(p []byte, off int64) (int, error) {
	n, _ := l.ReaderAt.ReadAt(p, off)
	clear(p[n:])
	return len(p), nil
}

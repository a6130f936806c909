package storage

import (
	"context"
	"fmt"
	"time"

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
		_, err := f.drop([]int{piece})
		return err
	})
	return ok, err
}

// Verify hashes every held piece again, on all cores, and reports whether all were good. It drops the bad ones as Drop
// does. If someone has removed, replaced or resized the data, it moves the good pieces to a new inode, unsealed. Call
// it after ErrDigest to tell a faulty disk from a wrong claim.
func (f *File) Verify(ctx context.Context) (ok bool, err error) {
	err = f.change(ctx, func(ctx context.Context) error {
		info, same := f.look()
		bad, err := f.findBad(ctx)
		if err != nil {
			return err
		}
		if ok = same && len(bad) == 0; ok {
			f.stamp, f.proven, f.spoilt = info, time.Now(), false
			return nil
		}
		_, err = f.repair(bad, f.frozen || !same)
		f.spoilt = err != nil
		return err
	})
	return ok, err
}

// Adopt drops the held pieces whose hash is not the one in layer. It does not
// keep layer: later writes are checked against their own claims.
func (f *File) Adopt(layer []manifest.Hash) (dropped []int, err error) {
	if len(layer) != f.layout.Pieces() {
		return nil, fmt.Errorf("%w: %d hashes for %d pieces", ErrClaim, len(layer), f.layout.Pieces())
	}
	err = f.change(f.ctx, func(context.Context) error {
		dropped, err = f.drop(differing(f.Layer(), layer))
		return err
	})
	return dropped, err
}

// Drop forgets a piece durably, so that it can be written again.
//
// A sealed file is unsealed: its pieces move to a fresh inode, which takes as
// long as a copy and drops any others that prove bad, so look at Held afterwards.
func (f *File) Drop(piece int) error {
	return f.change(f.ctx, func(context.Context) error {
		if _, held := f.Claim(piece); !held {
			return nil
		}
		_, err := f.drop([]int{piece})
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

func (f *File) drop(pieces []int) ([]int, error) {
	if len(pieces) == 0 {
		return nil, nil
	}
	return f.repair(pieces, f.frozen)
}

// repair drops some held pieces and, if move is set, copies the rest to a new inode. It returns all the pieces that
// were lost. The caller holds changing. Only Close interrupts a repair, since a half-finished one would leave the file
// useless to its other users.
func (f *File) repair(pieces []int, move bool) ([]int, error) {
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

	if err := f.forget(pieces, move); err != nil {
		return pieces, f.fail(err) // above all, a frozen file must refuse writers
	}
	return differing(before, f.Layer()), nil
}

func (f *File) forget(pieces []int, move bool) error {
	if move {
		if err := f.thaw(f.ctx); err != nil {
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

package storage

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// Recheck hashes a held piece again, and gives it up unless it is good; see Verify.
func (f *File) Recheck(piece int) (ok bool, err error) {
	err = f.change(f.ctx, func(ctx context.Context) error {
		claim, held := f.Claim(piece)
		if !held {
			return nil
		}
		_, fault := f.provePiece(ctx, f.data, piece, Claim{Hash: claim.Hash})
		if ok = fault == nil || f.restore(); ok || ctx.Err() != nil {
			return ctx.Err()
		}
		return f.giveUp(faults{piece: fault}, f.frozen)
	})
	return ok, err
}

// Verify hashes every held piece again, from the disk and on all cores, and reports whether all were good. The others
// are no longer held afterwards, and the file is not sealed. If someone has removed, replaced or resized the data, it
// moves the good pieces to a new inode. Call it after ErrDigest to tell a faulty disk from a wrong claim.
//
// A file that was sealed may be left [File.Shut].
func (f *File) Verify(ctx context.Context) (ok bool, err error) {
	err = f.change(ctx, func(ctx context.Context) error {
		info, same, err := f.look()
		if err != nil {
			return err
		}
		failed, err := f.findFaults(ctx, always, f.excerpt(f.data).hashPiece)
		if err != nil {
			return err
		}
		if ok = same && len(failed) == 0; ok {
			f.stamp, f.proven, f.spoilt = info, time.Now(), false
			return nil
		}
		if ok = f.restore(); ok {
			return nil
		}
		err = f.giveUp(failed, f.frozen || !same)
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
	return f.change(f.ctx, func(context.Context) error { return f.dropIfHeld(piece) })
}

// DropUnlessSealed is Drop, except that it leaves a sealed file alone. It waits for a seal that is under way.
func (f *File) DropUnlessSealed(piece int) (sealed bool, err error) {
	err = f.change(f.ctx, func(context.Context) error {
		if _, sealed = f.Record(); sealed {
			return nil
		}
		return f.dropIfHeld(piece)
	})
	return sealed, err
}

func (f *File) dropIfHeld(piece int) error {
	if _, held := f.Claim(piece); !held {
		return nil
	}
	_, err := f.drop([]int{piece})
	return err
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

// giveUp stops holding the pieces that could not be proven and, if move is set, thaws the file if it can. Their claims
// stay in the ledger, since the next Open checks those anyway. The caller holds changing. Only Close interrupts it,
// since a half-finished thaw would leave the file useless to its other users.
func (f *File) giveUp(failed faults, move bool) error {
	aside := f.worthKeeping(f.withRowFault(failed))
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.writing.Lock()
	defer f.writing.Unlock()
	f.release(slices.Collect(maps.Keys(failed)), aside)
	if !move {
		return nil
	}
	record, _ := f.Record()
	f.setRecord(Record{Key: f.key, Used: record.Used})
	if err := f.thawIfAble(f.ctx); err != nil {
		return f.fail(err)
	}
	return nil
}

// drop forgets some held pieces durably, and returns all that were lost. The caller holds changing.
func (f *File) drop(pieces []int) ([]int, error) {
	if len(pieces) == 0 {
		return nil, nil
	}
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.writing.Lock()
	defer f.writing.Unlock()
	before := f.Layer()
	f.release(pieces, nil)
	if err := f.forget(pieces); err != nil {
		return pieces, f.fail(err)
	}
	return differing(before, f.Layer()), nil
}

// release takes held pieces out of the table, and puts some of them aside. The caller holds syncing and writing.
func (f *File) release(pieces []int, aside faults) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, piece := range pieces {
		f.table.drop(piece)
		f.durable = max(0, f.durable-f.layout.Length(piece))
	}
	maps.Copy(f.aside, aside)
	f.drops++
	f.announce()
}

func (f *File) forget(pieces []int) error {
	if err := f.makeWritable(); err != nil {
		return err
	}
	for _, piece := range pieces {
		if err := f.ledger.putClaim(piece, Claim{}); err != nil {
			return err
		}
	}
	return f.syncAll()
}

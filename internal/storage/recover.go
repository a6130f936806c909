package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// resume rebuilds a sealed file's table from its ledger, without hashing the data. It returns false if the ledger is
// inconsistent.
func (f *File) resume(h header) bool {
	claims, _ := f.ledger.claims(f.layout.Pieces())
	if f.table = sealedTable(f.layout, h, claims); f.table == nil {
		return false
	}
	f.durable = f.key.Size
	f.proven = time.Time{} // so that Seal checks what this process has not
	f.setRecord(h.record(f.key))
	return true
}

// recover builds the table from what is on disk, and makes it durable.
func (f *File) recover(ctx context.Context, serving bool) error {
	h, err := f.rebuild(ctx)
	if err != nil {
		return err
	}
	if !f.table.complete() && f.restore() {
		return nil
	} else if !f.table.complete() {
		maps.Copy(f.aside, f.worthKeeping(f.withRowFault(f.aside)))
	}
	h.used = cmp.Or(h.used, now())
	_, closedToUs := f.data.(refused)
	switch {
	case f.frozen && f.table.complete() && f.stamp.Size == f.key.Size && !closedToUs:
		if f.record.Used = h.used; f.named { // It was closed cleanly, so there is nothing to sync.
			f.durable = f.key.Size
		}
		f.store.remember(h.record(f.key))
	case f.frozen:
		f.setRecord(Record{Key: f.key, Used: h.used})
		if serving {
			err = f.thawIfAble(ctx)
		} else {
			err = f.thaw(ctx)
		}
	case !f.readOnly:
		err = f.resetHeader()
	}
	if err != nil {
		return err
	}
	f.announce()
	return f.flush() // what a killed process wrote may still be only in the cache
}

// rebuild makes the table by reading the data, and returns the ledger's header.
func (f *File) rebuild(ctx context.Context) (header, error) {
	h, headed, headerErr := f.ledger.readHeader()
	claims, intact, claimsErr := f.ledger.readClaims(f.layout.Pieces())
	unclaimed := slices.ContainsFunc(claims, func(c Claim) bool { return c.Hash.IsZero() })
	if unclaimed && (f.frozen || (!headed || !intact) && f.looksWhole()) {
		began := time.Now()
		if f.frozen { // The cache can hide decay.
			f.data.Evict()
		}
		var err error
		if f.table, err = f.salvage(ctx, watched{f, f.data}, h); indexed(f.key) && unreadable(err) {
			claimsErr = err // It is put aside, as if it had a ledger, so that it can be fetched again.
		} else if err != nil {
			return h, err
		}
		if f.table == nil && headerErr != nil && f.frozen && f.key.Kind == source.URL {
			return h, headerErr // It has the only digest by which the data could be salvaged.
		}
		if f.table != nil && f.frozen {
			f.readBack = slices.Repeat([]time.Time{began}, len(f.readBack))
		}
	}
	if f.table != nil && f.readOnly {
		return h, nil
	} else if f.table != nil {
		return h, f.ledger.putClaims(f.table.claims())
	}
	t, failed, err := f.proveClaims(ctx, h, claims)
	// The bytes of a kept file may be good although their claims are lost; see recoverClaims.
	unproven := unclaimed && f.key.Kind != source.URL && f.store.Kept(f.key) &&
		(f.frozen || f.looksWhole() && !f.hasBlank(claims) || f.mayHaveSpare())
	unproven = unproven || unclaimed && indexed(f.key) && f.mayHaveSpare() // Its claim is never on the disk.
	for piece, claim := range claims {
		if claim.Hash.IsZero() && (claimsErr != nil || unproven) {
			failed[piece] = cmp.Or(claimsErr, ErrChanged)
		}
	}
	f.table, f.aside = t, failed
	if len(failed) > 0 && !f.mayHaveSpare() {
		f.aside = f.worthKeeping(failed)
	}
	return h, err
}

// looksWhole reports whether all of the data may have been written.
func (f *File) looksWhole() bool {
	if f.stamp.Allocated < f.key.Size || f.data.Holed() {
		return false
	}
	f.data.Evict() // Blocks that were only allocated pass for data while their zeros are cached.
	return !f.data.Holed()
}

// proveClaims returns a table of the pieces that match their claims, and the faults of the rest. Tags are enough for a
// file that this node has sealed, if all its pieces pass. Any other is hashed, since it needs true links to be sealed again.
func (f *File) proveClaims(ctx context.Context, h header, claims []Claim) (*table, faults, error) {
	var bad faults
	if f.frozen && f.annex().vouches(f.key, h) {
		if t := sealedTable(f.layout, h, claims); t != nil {
			var err error
			if bad, err = f.findFaults(ctx, always, f.excerptOf(f.toReadBack(ctx), claims).checkPiece); err != nil || len(bad) == 0 {
				return t, bad, err
			}
		}
	}
	t, test := f.prover(f.data, claims)
	failed, err := f.findFaults(ctx, always, func(ctx context.Context, piece int) error {
		if bad[piece] != nil {
			return bad[piece]
		}
		return test(ctx, piece)
	})
	return t, failed, err
}

// salvage hashes data whose claims have been lost. It returns a complete table if the data matches the file's digest,
// and nil if it does not. A URL key has no digest, so the one that was saved when it was sealed is used.
// So it is for a checksum of parts, whose sizes may not be at hand.
func (f *File) salvage(ctx context.Context, data io.ReaderAt, h header) (*table, error) {
	if f.key.Kind == source.URL && h.sum.IsZero() {
		return nil, nil
	}
	t, err := survey(ctx, data, f.layout, f.annex(), nil)
	sum, _ := t.sum()
	bySavedSum := f.key.Kind == source.URL || f.key.InParts() && !h.sum.IsZero()
	if err == nil && !bySavedSum {
		err = checkDigest(ctx, f.key, data, sum)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, ErrDigest) || err == nil && bySavedSum && sum != h.sum {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return t, nil
}

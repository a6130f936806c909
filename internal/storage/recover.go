package storage

import (
	"context"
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
	f.proven = time.Time{} // so that Seal hashes what this process has not
	f.setRecord(h.record(f.key))
	return true
}

// recover builds the table from what is on disk, and makes it durable.
func (f *File) recover(ctx context.Context) (err error) {
	h, headed := f.ledger.header()
	claims, intact := f.ledger.claims(f.layout.Pieces())
	unclaimed := slices.ContainsFunc(claims, func(c Claim) bool { return c.Hash.IsZero() })
	if unclaimed && (f.frozen || (!headed || !intact) && f.stamp.Allocated >= f.key.Size) {
		f.table = f.salvage(ctx, h)
	}
	if f.table != nil {
		err = f.ledger.putClaims(f.table.claims())
	} else {
		f.table, err = prove(ctx, f.data, f.layout, claims)
	}
	if err != nil {
		return err
	}
	switch {
	case !f.frozen:
		err = f.resetHeader()
	case !f.table.complete() || f.stamp.Size != f.key.Size:
		err = f.thaw(ctx)
	default:
		f.record.Used = h.used
		f.store.remember(h.record(f.key))
	}
	if err != nil {
		return err
	}
	f.announce()
	return f.flush() // what a killed process wrote may still be only in the cache
}

// salvage hashes data whose claims have been lost. It returns a complete table if the data matches the file's digest,
// and otherwise nil. A URL key has no digest, so the one that was saved when it was sealed is used.
func (f *File) salvage(ctx context.Context, h header) *table {
	if f.key.Kind == source.URL && h.sum.IsZero() {
		return nil
	}
	t, err := survey(ctx, f.data, f.layout)
	sum, _ := t.sum()
	if err != nil || checkDigest(ctx, f.key, f.data, sum) != nil || f.key.Kind == source.URL && sum != h.sum {
		return nil
	}
	return t
}

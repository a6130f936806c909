package storage

import (
	"context"
	"errors"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
)

// install seals staged data under one key, in place of whatever was there.
func (s *Store) install(ctx context.Context, key source.Key, in staged) error {
	for {
		f, err := s.acquire(ctx, key)
		if err != nil {
			return err
		}
		if f == nil {
			break
		}
		if err := f.fill(ctx, in); err == nil || f.Err() == nil {
			return err
		}
		_ = f.Close() // it has failed for good, and its owner will find that in Err
	}
	defer s.release(key, nil)
	// Write the ledger first. After a crash, recovery prefers the sealed data and needs the claims to verify it.
	if err := s.writeLedger(key, in.header, in.table.claims(), in.annex); err != nil {
		return err
	}
	if err := s.publish(in.path, key); err != nil {
		return err
	}
	if err := s.syncNames(); err != nil {
		return err
	}
	s.remember(in.record(key))
	return errors.Join(s.unlink(s.path(key, partSuffix)), s.unlink(s.path(key, spareSuffix)))
}

// fill completes and seals an open file from staged data.
func (f *File) fill(ctx context.Context, in staged) error {
	if _, err := f.Verify(ctx); err != nil {
		return err
	}
	for {
		if _, err := f.Adopt(in.table.layer()); err != nil {
			return err
		}
		if err := f.change(ctx, func(context.Context) error { return f.endShut() }); err != nil {
			return err
		}
		for piece, p := range in.table.proofs {
			if _, held := f.Claim(piece); held {
				continue
			}
			if err := f.copyPiece(ctx, in.data, piece, p.Claim); err != nil {
				return err
			}
		}
		// A piece that another writer took over may be missing, or different.
		if slices.Equal(f.Layer(), in.table.layer()) {
			_, err := f.Seal(ctx)
			return err
		}
	}
}

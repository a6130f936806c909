package storage

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
)

type partSizesKey struct{}

// PartSizes asks an origin for the sizes of a file's parts. With none, the file fails.
type PartSizes func(context.Context) ([]int64, error)

// WithPartSizes returns a context in which a file that fails a checksum of even parts is held to its true parts instead.
// Those are costly to learn, and seldom differ. If that fails, so does the check, with a SealWriteError: it has shown nothing.
func WithPartSizes(ctx context.Context, sizes PartSizes) context.Context {
	return context.WithValue(ctx, partSizesKey{}, sizes)
}

// checkChecksum is checkDigest for a Checked key.
func checkChecksum(ctx context.Context, key source.Key, data io.ReaderAt) error {
	if sum := key.Checksum(); sum.PartSize != source.ListedParts {
		checker := sum.Checker()
		if err := stream(ctx, checker, data, 0, key.Size); err != nil || checker.Matches() {
			return err
		}
	}
	if learn, ok := ctx.Value(partSizesKey{}).(PartSizes); ok && key.InParts() {
		if sizes, err := learn(ctx); err != nil {
			return cmp.Or(ctx.Err(), error(SealWriteError{err}))
		} else if len(sizes) > 0 && slices.Min(sizes) > 0 {
			checker := key.Checksum().Checker(sizes...)
			if err := stream(ctx, checker, data, 0, key.Size); err != nil || checker.Matches() {
				return err
			}
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return ErrDigest
}

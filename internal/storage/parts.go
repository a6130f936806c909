package storage

import (
	"context"
	"io"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
)

type partSizesKey struct{}

// WithPartSizes returns a context in which a file that fails a checksum of even parts is held to its true parts instead.
// Those are costly to learn, and seldom differ. Sizes returns nil if it cannot learn them.
func WithPartSizes(ctx context.Context, sizes func(context.Context) []int64) context.Context {
	return context.WithValue(ctx, partSizesKey{}, sizes)
}

// checkChecksum is checkDigest for a Checked key.
func checkChecksum(ctx context.Context, key source.Key, data io.ReaderAt) error {
	checker := key.Checksum().Checker()
	if err := stream(ctx, checker, data, 0, key.Size); err != nil || checker.Matches() {
		return err
	}
	if learn, ok := ctx.Value(partSizesKey{}).(func(context.Context) []int64); ok {
		if sizes := learn(ctx); len(sizes) > 0 && slices.Min(sizes) > 0 {
			checker = key.Checksum().Checker(sizes...)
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

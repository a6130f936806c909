package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
)

type partSizesKey struct{}

// PartSizes asks an origin for the sizes of a file's parts. There are none if the store does not tell them.
type PartSizes func(context.Context) ([]int64, error)

// WithPartSizes returns a context in which a file that fails a checksum of even parts is held to its true parts instead.
// Those are costly to learn, and seldom differ. If that fails, so does the check, with a SealWriteError: it has shown nothing.
func WithPartSizes(ctx context.Context, sizes PartSizes) context.Context {
	return context.WithValue(ctx, partSizesKey{}, sizes)
}

type readTwiceKey struct{}

// ReadTwice returns the context for a file that equals a second reading from its origin, or a peer's sealed copy. That stands in for a
// checksum of parts whose sizes cannot be had.
func ReadTwice(ctx context.Context) context.Context {
	return context.WithValue(ctx, readTwiceKey{}, true)
}

// checkChecksum is checkDigest for a Checked key.
func checkChecksum(ctx context.Context, key source.Key, data io.ReaderAt) error {
	check := func(sum source.Checksum, sizes ...int64) error {
		checker := sum.Checker(sizes...)
		if err := stream(ctx, checker, data, 0, key.Size); err != nil || checker.Matches() {
			return err
		}
		return cmp.Or(ctx.Err(), ErrDigest)
	}
	sum, err := key.Checksum(), ErrDigest
	if sum.PartSize != source.ListedParts {
		if err = check(sum); !errors.Is(err, ErrDigest) || !key.InParts() {
			return err
		}
	}
	if learn, ok := ctx.Value(partSizesKey{}).(PartSizes); ok {
		if sizes, err := learn(ctx); err != nil {
			return cmp.Or(ctx.Err(), error(SealWriteError{err}))
		} else if len(sizes) > 0 && slices.Min(sizes) > 0 {
			return check(sum, sizes...)
		}
	}
	if ctx.Value(readTwiceKey{}) != nil {
		return ctx.Err()
	}
	listed := int64(sum.PartSize)
	for _, size := range source.UsualPartSizes(key.Size, int((key.Size+listed-1)/listed)) {
		if sum.PartSize = uint32(size); size != listed && errors.Is(err, ErrDigest) {
			err = check(sum)
		}
	}
	return cmp.Or(ctx.Err(), err)
}

package storage

import "context"

type progressKey struct{}

// WithProgress returns a context under which each read for a check of a file calls progress, on any goroutine.
func WithProgress(ctx context.Context, progress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, progress)
}

func noteProgress(ctx context.Context) {
	if progress, ok := ctx.Value(progressKey{}).(func()); ok {
		progress()
	}
}

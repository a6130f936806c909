package loop

import (
	"context"
	"time"
)

// Sleep waits for some time, or until ctx ends. It is for workers, and never for the loop.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

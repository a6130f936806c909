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

// Every calls chore after each pause, until ctx ends. Nobody waits for a chore, so it must be brief and do no harm after the end.
// No goroutine runs in between, which counts where a machine runs a thousand daemons.
func Every(ctx context.Context, pause time.Duration, chore func()) {
	time.AfterFunc(pause, func() {
		if ctx.Err() == nil {
			chore()
			Every(ctx, pause, chore)
		}
	})
}

package names

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestCopiesThatAllSeemStalledForAWhileStillEndAPublishAndADrain(t *testing.T) {
	t.Parallel()
	for _, silence := range []time.Duration{stallTime + 10*time.Second, 4 * stallTime} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			site := f.addSite("here", 30)
			var copies atomic.Int64
			for _, m := range site[1:] {
				set(m, &m.secure, func(ctx context.Context, _ []source.Entry, _ func()) error {
					copies.Add(1)
					pause(ctx, silence, nil)
					return ctx.Err()
				})
			}
			f.boot(site...)
			ctx, cancel := context.WithTimeout(t.Context(), 3*silence)
			defer cancel()
			if _, err := site[0].Publish(ctx, target, release.ID, files, func(string) {}); err != nil {
				t.Fatalf("publishing: %v, after %d copies", err, copies.Load())
			}
			if _, err := site[0].Drain(ctx, false, func(string) {}); err != nil {
				t.Fatalf("draining: %v, after %d copies", err, copies.Load())
			}
		})
	}
}

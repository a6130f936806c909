package node

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// verifyPoll is how often Verify checks whether its file has opened. Each check also keeps the file from being closed
// as idle.
const verifyPoll = 5 * time.Millisecond

// Verify reports whether a file that was sealed is still whole. Bad pieces are
// dropped, and the site is told.
func (h collectorHost) Verify(ctx context.Context, key source.Key) (sound bool, err error) {
	s := h.node.openFiles
	verdict := make(chan bool, 1)
	decide := func(sound bool) {
		if len(verdict) == 0 { // Only the loop sends.
			verdict <- sound
		}
	}
	var started *slot
	look := func() {
		s.loop.core.EnsureOpen(key)
		switch sl := s.slots[key]; {
		case sl == nil: // It has vanished from the disk.
			decide(false)
		case sl.loaded && sl != started:
			started = sl
			s.operate(key, func(sl *slot) func() {
				// Opening may have dropped the bad pieces already.
				ok, err := sl.file.Verify(sl.ctx)
				return func() {
					decide(ok && err == nil && sl.file.Held().All())
					s.reload(sl, err)()
				}
			})
		}
	}
	for {
		if err := h.node.loop.Call(look); err != nil {
			return false, err
		}
		select {
		case sound = <-verdict:
			return sound, nil
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(verifyPoll):
		}
	}
}

package node

import (
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/inventory"
	"github.com/kettle-swarm/kettle/internal/source"
)

// verifyPoll is how often a verification looks whether its file has opened. Each
// look also keeps the file from being closed as idle.
const verifyPoll = 5 * time.Millisecond

// verify hashes the chosen releases' sealed files again, one at a time.
func (c *chore) verify(ctx context.Context) error {
	for _, f := range c.filesOf(c.chosen) {
		if !f.Sealed {
			continue
		}
		sound, err := c.shelf.verify(ctx, f.Key)
		if err != nil {
			return err
		}
		c.done(f)
		if !sound {
			name := f.Key.String()
			if i := slices.IndexFunc(c.chosen, func(r inventory.Release) bool { return r.Paths[f.Key] != "" }); i >= 0 {
				name = c.chosen[i].Name + ": " + c.chosen[i].Paths[f.Key]
			}
			c.report.Damaged = append(c.report.Damaged, name)
			c.cfg.Log.Warn("a stored file has gone bad", "key", f.Key)
		}
	}
	return nil
}

// verify reports whether a file that was sealed is still whole. Bad pieces are
// dropped, and the site is told. It blocks, so the loop must not call it.
func (s *shelf) verify(ctx context.Context, key source.Key) (sound bool, err error) {
	verdict := make(chan bool, 1)
	var started *slot
	look := func() {
		s.loop.member.Summon(key)
		switch sl := s.slots[key]; {
		case sl == nil: // It has vanished from the disk.
			offer(verdict, false)
		case sl.loaded && sl != started:
			started = sl
			s.operate(key, func(sl *slot) func() {
				// Opening may have dropped the bad pieces already.
				ok, err := sl.file.Verify(sl.ctx)
				return func() {
					offer(verdict, ok && err == nil && sl.file.Held().All())
					s.reload(sl, err)()
				}
			})
		}
	}
	for {
		if err := s.loop.Call(look); err != nil {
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

// offer sends a value if there is room for it.
func offer[T any](c chan<- T, value T) {
	select {
	case c <- value:
	default:
	}
}

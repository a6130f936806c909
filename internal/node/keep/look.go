package keep

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/source"
)

// A look asks the store and the filesystem's metadata whether a copy has changed. A check hashes every byte.

const (
	// lookPause spaces the looks at a copy, for each filesPerLook of its files. That many take a millisecond or two.
	lookPause    = 2 * time.Second
	filesPerLook = 400
	// filesPerCheck is how many files of one copy are hashed at once.
	filesPerCheck = 8
)

// lookAtAll is one round of the group's loop.
func (g *Group) lookAtAll() {
	g.Erase()
	g.mu.Lock()
	owners := slices.Collect(maps.Keys(g.copies))
	g.mu.Unlock()
	for _, owner := range owners {
		if g.ctx.Err() == nil {
			g.Look(owner, lookPause)
		}
		if g.State(owner).Due {
			signal(g.policy.Changed)
		}
	}
}

// Look finds out whether a whole copy has lost a file or a record, unless the last look was less than maxAge ago, for each
// filesPerLook. The group does that by itself every few seconds. Look is for a caller that is about to rely on the state.
func (g *Group) Look(owner Owner, maxAge time.Duration) {
	var c *keptCopy
	var seen keptCopy
	g.with(owner, func(found *keptCopy) {
		if found.whole && time.Since(found.looked) >= maxAge*time.Duration(1+len(found.contents.Files)/filesPerLook) {
			c, seen = found, *found
		}
	})
	if c == nil {
		return
	}
	intact := g.isIntact(&seen)
	g.lookAtRecords(owner)

	g.mu.Lock()
	defer g.mu.Unlock()
	if c.attempts != seen.attempts || !c.whole { // The verdict is about an earlier state.
		return
	}
	if c.looked, c.inherited = time.Now(), false; !intact {
		c.loseWhole()
		signal(g.policy.Changed)
	}
}

// isIntact reports whether a snapshot of a whole copy still seems right.
func (g *Group) isIntact(c *keptCopy) bool {
	if !g.Store.Has(c.contents.Files) {
		return false
	}
	for key, modified := range c.stamps {
		if !g.Store.IsIsolated(key, modified) {
			return false
		}
	}
	// No record says whether the files were unshared. Once a kept file has an inode of its own, the store shares it no more.
	return !c.inherited || !slices.ContainsFunc(source.Keys(c.contents.Files), g.Store.Shares)
}

// loseWhole notes that a copy needs another attempt. The caller holds mu.
func (c *keptCopy) loseWhole() {
	c.whole, c.stamps, c.verified = false, nil, time.Time{}
	if c.yielded {
		c.displaced, c.promised = true, false
	}
	if c.stopCheck != nil {
		c.stopCheck()
		c.stopCheck = nil
	}
}

// Check reports whether a copy is whole, and has been found right on the disk since some time. If the copy is whole and has not,
// Check starts to hash it, and the caller should ask again. The copy stays whole unless damage is found. Check does not block.
func (g *Group) Check(owner Owner, since time.Time) (verified bool) {
	g.with(owner, func(c *keptCopy) {
		if verified = c.whole && !c.verified.Before(since); !verified {
			g.startCheck(c)
		}
	})
	return verified
}

// startCheck hashes a copy, if that is whole and is not being hashed already. The caller holds mu.
func (g *Group) startCheck(c *keptCopy) {
	if !c.whole || c.stopCheck != nil || g.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(g.ctx)
	began, keys := time.Now(), source.Keys(c.contents.Files)
	c.stopCheck, c.moved = cancel, began
	g.workers.Go(func() {
		defer signal(g.policy.Changed)
		defer cancel()
		stop := g.watchWork(c, keys)
		err := g.verify(ctx, keys)
		stop()
		g.mu.Lock()
		defer g.mu.Unlock()
		if ctx.Err() != nil { // The copy has been released or has lost a file, or the node is stopping.
			return
		}
		if c.stopCheck, c.ended = nil, time.Now(); err == nil {
			c.verified = began
			return
		}
		c.loseWhole()
		g.delayRetry(c) // Whoever asked sees the verdict before a repair hides it.
	})
}

// verify hashes all of some files, also after one has failed, so that one attempt repairs them all.
func (g *Group) verify(ctx context.Context, keys []source.Key) error {
	var hashing errgroup.Group
	hashing.SetLimit(filesPerCheck)
	for _, key := range keys {
		if key.Size > 0 && ctx.Err() == nil {
			hashing.Go(func() error { return g.Store.Verify(ctx, key) })
		}
	}
	return hashing.Wait()
}

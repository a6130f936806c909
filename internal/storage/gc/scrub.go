package gc

import (
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// Decay changes nothing that a look at a file can see, so kept files are read again.

const (
	// After reading them all, the node rests for restPerScrub times as long as that took, within these bounds. The first
	// reading comes at the start, since anything may have happened to the disk while the node was off.
	restPerScrub               = 1000
	minScrubRest, maxScrubRest = time.Minute, 7 * 24 * time.Hour
	// A disk that keeps failing is left alone for as long as the last reading took, and at least for doubtPause.
	doubtPause = 10 * time.Second
)

// Doubt has the kept files read soon, since the disk has given an error. It does not block.
func (g *Collector) Doubt() { offer(g.doubted, struct{}{}) }

// Scrub hashes every kept file now and then, until ctx ends. One that has gone bad then no longer counts as whole, so it is
// fetched again if it is published or ordered, and else warned of.
func (g *Collector) Scrub(ctx context.Context) {
	for rest := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-g.doubted:
		case <-time.After(rest):
		}
		began := time.Now()
		g.scrub(ctx)
		g.scrubHolds(ctx)
		took := time.Since(began)
		pause := max(took, doubtPause)
		rest = min(max(restPerScrub*took, minScrubRest), maxScrubRest) - pause
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}

// scrub takes the files in no fixed order, so that readings which are cut short do not all miss the same ones.
func (g *Collector) scrub(ctx context.Context) {
	published, _ := g.published() // Warnings say what cannot be read.
	for key := range g.reasons(g.kept.Known(), published) {
		if ctx.Err() != nil || !g.cfg.Store.IsSealed(key) {
			continue
		}
		if health, err := g.host.Verify(ctx, key); health != Whole && ctx.Err() == nil && g.cfg.Store.Kept(key) {
			g.cfg.Log.Warn("a kept file has gone bad, or cannot be read", "key", key, "error", err)
		}
	}
}

// scrubHolds reads the files in held folders that are copies, and not links to the store's files.
func (g *Collector) scrubHolds(ctx context.Context) {
	for _, h := range g.holds.List() {
		if paths, _ := g.checkHold(ctx, h.ID); len(paths) > 0 {
			g.cfg.Log.Warn("a file in a held folder has gone bad, or cannot be read", "path", paths[0], "files", len(paths))
		}
	}
}

// checkHold is [hold.Set.Check], and remembers the verdict for Warnings.
func (g *Collector) checkHold(ctx context.Context, id string) (damaged []string, _ error) {
	damaged, err := g.holds.Check(ctx, id)
	if err != nil {
		return nil, err
	}
	if len(damaged) > 0 {
		g.damagedHolds.Store(id, nil)
	} else {
		g.damagedHolds.Delete(id)
	}
	return damaged, nil
}

// forgetEndedHolds drops the verdicts on holds that have ended.
func (g *Collector) forgetEndedHolds() {
	for id := range g.damagedHolds.Range {
		if !slices.ContainsFunc(g.holds.List(), func(h inventory.Held) bool { return h.ID == id }) {
			g.damagedHolds.Delete(id)
		}
	}
}

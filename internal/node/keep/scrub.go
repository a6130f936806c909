package keep

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// Decay changes nothing that a look can see, so every kept file is read again.

const (
	// After reading them all, the node rests for restPerScrub times as long as that took, within these bounds. The first
	// reading comes at the start, since anything may have happened to the disk while the node was off.
	restPerScrub               = 1000
	minScrubRest, maxScrubRest = time.Minute, 7 * 24 * time.Hour
	// A disk that keeps failing is left alone for as long as the last reading took, and at least for minScrubPause.
	minScrubPause = 10 * time.Second
	// The files that the first reading skips count towards the rest as if they had been read at skippedRate, in bytes a second.
	skippedRate = 1e9
)

// Inventory knows all that a node keeps: the groups' copies, and also pins, additions and holds. It is a [gc.Collector].
type Inventory interface {
	// KeptFiles returns the sealed files that are kept for any reason, in no fixed order. So readings that are cut short
	// do not all miss the same files.
	KeptFiles() []source.Key
	// CheckHolds reads the files in held folders that are not the store's own.
	CheckHolds(ctx context.Context)
}

// ScrubSoon has every kept file read soon, since the disk has given an error. It does not block.
func (k *Keeper) ScrubSoon() { signal(k.diskErrors) }

// Scrub hashes every kept file now and then, until ctx ends. A file that has gone bad then no longer counts as whole. A group's
// next look notices that, and the node warns of any other.
func (k *Keeper) Scrub(ctx context.Context, kept Inventory) {
	skipNone := func(source.Key) bool { return false }
	// At the start, the first attempts of the isolated copies read their files.
	skip := func(key source.Key) bool { return k.Protection(key) == storage.Isolated }
	for rest := time.Duration(0); ; skip = skipNone {
		select {
		case <-ctx.Done():
			return
		case <-k.diskErrors:
			skip = skipNone
		case <-time.After(rest):
		}
		began := time.Now()
		skipped := k.scrub(ctx, kept, skip)
		took := time.Since(began)
		pause := max(took, minScrubPause)
		wholeReading := min(took+time.Duration(float64(skipped)/skippedRate*float64(time.Second)), maxScrubRest)
		rest = min(max(restPerScrub*wholeReading, minScrubRest), maxScrubRest) - pause
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}

func (k *Keeper) scrub(ctx context.Context, kept Inventory, skip func(source.Key) bool) (skippedBytes int64) {
	for _, key := range kept.KeptFiles() {
		if skip(key) {
			skippedBytes += key.Size
			continue
		}
		if ctx.Err() != nil || !k.cfg.Store.Has([]source.Entry{{Key: key}}) { // It may have been removed meanwhile.
			continue
		}
		if err := k.cfg.Store.Verify(ctx, key); err != nil && ctx.Err() == nil {
			k.cfg.Log.Warn("a kept file has gone bad, or cannot be read", "key", key, "error", err)
		}
	}
	kept.CheckHolds(ctx)
	return skippedBytes
}

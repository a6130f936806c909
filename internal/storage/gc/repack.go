package gc

import (
	"context"
	"errors"

	"github.com/kettle-swarm/kettle/internal/storage"
)

// repack gives back the room of the files that have been removed from packs. The patrol tries again if it fails. The caller is on duty.
func (g *Collector) repack(ctx context.Context) {
	for _, key := range g.cfg.Store.BrokenPacks() {
		removed, err := g.host.Remove(ctx, key, true)
		if removed {
			err = g.cfg.Store.Repack(key)
		}
		if ctx.Err() != nil {
			return
		} else if err != nil && !errors.Is(err, storage.ErrOpen) {
			g.cfg.Log.Warn("cannot give back the room of some small files yet", "pack", key, "error", err)
		}
	}
}

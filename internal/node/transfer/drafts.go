package transfer

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file has the two ends of a file that is traded under a draft key, while its publisher is still hashing it.

// OfferPreview serves peers the pieces of an import under a draft key, until end is called.
func (t *Service) OfferPreview(key source.Key) (_ *storage.Preview, end func()) {
	s := t.files
	open := func() { // The core closes a file that is idle, and forgets it if it is empty.
		s.loop.core.Stored(key, wire.Partial, manifest.Hash{})
		s.loop.core.EnsureOpen(key)
	}
	preview := s.store.NewPreview(key, func(piece int) {
		s.loop.Post(func() {
			open()
			s.loop.core.Fetched(key, piece)
		})
	})
	s.loop.Post(open)
	return preview, func() { s.loop.Post(func() { s.forgetDraft(key, preview.Close) }) }
}

// forgetDraft closes a draft that nobody wants, and tells the site. It then runs a job off the loop.
func (s *openFiles) forgetDraft(key source.Key, job func()) {
	s.loop.core.Close(key)
	s.endTrouble(key)
	s.loop.core.Stored(key, wire.Gone, manifest.Hash{})
	s.inTurn(key, job)
}

// EndDraft gives the pieces that are stored under a draft key to their real key, or removes them if that is zero. The wants for the
// draft must have been dropped. It waits for the loop.
func (t *Service) EndDraft(draft, key source.Key) {
	s, ended := t.files, make(chan struct{})
	ctx := s.loop.Context()
	s.loop.Post(func() {
		s.forgetDraft(draft, func() {
			defer close(ended)
			t.endStoredDraft(ctx, draft, key)
		})
	})
	select {
	case <-ended:
	case <-ctx.Done():
	}
}

func (t *Service) endStoredDraft(ctx context.Context, draft, key source.Key) {
	store := t.cfg.Store
	if key.Valid() {
		if err := store.Rename(ctx, draft, key); err != nil {
			t.cfg.Log.Debug("cannot use the pieces that came during a publish; they are fetched again", "key", key, "error", err)
		}
	}
	if store.Has(draft) {
		_ = store.Remove(draft) // It is then the first to be evicted.
	}
}

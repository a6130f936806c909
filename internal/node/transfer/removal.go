package transfer

import (
	"context"
	"errors"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// CollectorHost supplies the methods of gc.Host that concern open and wanted files. Its methods run on the collector's goroutines, and wait for the loop.
type CollectorHost struct {
	loop  *loop.Loop
	files *openFiles
}

// Uses implements gc.Host.
func (h CollectorHost) Uses(keys []source.Key) ([]gc.Use, error) {
	uses := make([]gc.Use, len(keys))
	err := h.loop.Call(func() {
		for i, key := range keys {
			uses[i].Wanted, uses[i].Traded = h.files.wants.use(key)
		}
	})
	if err != nil {
		return nil, err
	}
	return uses, nil
}

// Companions implements gc.Host.
func (h CollectorHost) Companions(key source.Key) ([]source.Key, []source.Key, error) {
	var now, later []source.Key
	if err := h.loop.Call(func() { now, later = h.files.wants.companions(key) }); err != nil {
		return nil, nil, err
	}
	return now, later, nil
}

// CloseAbandoned closes the unfinished files that nobody is using. They keep
// their pieces, and give back the space that was set aside for the rest.
func (h CollectorHost) CloseAbandoned(ctx context.Context) error {
	s := h.files
	var closing []chan struct{}
	err := h.loop.Call(func() {
		for key, sl := range s.slots {
			wanted, traded := s.loop.core.Use(key)
			if wanted || traded || s.wants.heldBack[key] != nil || !sl.loaded || sl.file.Held().All() {
				continue
			}
			state := wire.Unproven
			if sl.file.Held().None() { // There is nothing to offer.
				state = wire.Gone
			}
			s.loop.core.Close(key)
			s.loop.core.Stored(key, state, manifest.Hash{})
			closed := make(chan struct{})
			closing = append(closing, closed)
			s.inTurn(key, func() { close(closed) })
		}
	})
	if err != nil {
		return err
	}
	for _, closed := range closing {
		select {
		case <-closed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Remove implements gc.Host. Closing the file ends its uploads and tells the neighbours to ask elsewhere.
// The site hears before the file is deleted, and a pull that comes a moment later waits for the removal.
func (h CollectorHost) Remove(ctx context.Context, key source.Key, force bool) (removed bool, err error) {
	s := h.files
	done := make(chan error, 1)
	s.loop.Post(func() {
		if wanted, traded := s.wants.use(key); wanted || traded && !force || !s.loop.core.Close(key) {
			done <- storage.ErrOpen
			return
		}
		s.endTrouble(key)
		s.loop.core.Stored(key, wire.Gone, manifest.Hash{})
		s.inTurn(key, func() {
			err := s.store.Remove(key)
			if done <- err; err != nil {
				s.loop.Post(func() { s.loop.core.Stored(key, wire.Unproven, manifest.Hash{}) })
			}
		})
	})
	select {
	case err = <-done:
	case <-ctx.Done():
		err = ctx.Err()
	case <-s.loop.Context().Done():
		err = loop.ErrStopped
	}
	if errors.Is(err, storage.ErrOpen) {
		return false, nil
	}
	return err == nil, err
}

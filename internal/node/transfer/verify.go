package transfer

import (
	"context"
	"errors"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Verify implements gc.Host. Bad pieces are given up, and the site is told. A check that could not be made is an error,
// and no verdict.
func (h CollectorHost) Verify(ctx context.Context, key source.Key) (gc.Health, error) {
	health := make(chan gc.Health, 1)
	err := h.files.use(ctx, key, func(ctx context.Context, file *storage.File) error {
		if sealed, err := file.Mend(ctx); err != nil {
			return err
		} else if sealed { // The try tells the site.
			h.loop.Post(func() { h.files.retryLater(key, nil) })
		}
		ok, err := file.Verify(ctx) // Opening may have given up the bad pieces already.
		switch aside, _ := file.Aside(); {
		case !ok || aside > 0:
			health <- gc.Damaged
		case file.Held().All():
			health <- gc.Whole
			_ = file.GatherTwins(ctx) // That only saves room.
		default:
			health <- gc.Unfinished
		}
		return err
	})
	if errors.Is(err, storage.ErrAbsent) {
		return gc.Damaged, nil
	} else if err != nil {
		return gc.Damaged, err
	}
	return <-health, nil
}

// Unshare implements gc.Host.
func (h CollectorHost) Unshare(ctx context.Context, key source.Key) error {
	err := h.files.use(ctx, key, func(ctx context.Context, file *storage.File) error {
		err := file.Unshare(ctx)
		if errors.Is(err, storage.ErrChanged) {
			_, _ = file.Verify(ctx) // That saves what is still good.
		}
		return err
	})
	if errors.Is(err, storage.ErrChanged) || errors.Is(err, storage.ErrIncomplete) {
		return errcode.New(errcode.Corrupt, "%v; pull it again, and then pin it", err)
	}
	return err
}

// use calls op with a stored file, after its earlier operations, and then tells the core what has become of it. A file
// that is closed is opened just for this. Use waits for the loop.
func (s *openFiles) use(ctx context.Context, key source.Key, op func(context.Context, *storage.File) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.loop.Context(), cancel)()
	done := make(chan error, 1)
	s.loop.Post(func() {
		sl := s.slots[key]
		if sl != nil && sl.cache != nil {
			sl = sl.successor
		}
		s.inTurn(key, func() {
			if sl == nil || sl.file == nil {
				done <- s.useClosed(ctx, key, op)
				return
			}
			done <- op(ctx, sl.file)
			s.conclude(sl, s.reload(sl, sl.file.Err()))
		})
	})
	var err error
	select {
	case err = <-done:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil && s.loop.Context().Err() != nil {
		return loop.ErrStopped
	}
	return err
}

func (s *openFiles) useClosed(ctx context.Context, key source.Key, op func(context.Context, *storage.File) error) error {
	file, err := s.store.Reopen(ctx, key)
	if err == nil {
		err = op(ctx, file)
		if aside, fault := file.Aside(); aside > 0 {
			s.loop.Post(func() { s.retryLater(key, fault) })
		}
		_ = file.Close() // If that fails, it is hashed again.
	} else if ctx.Err() == nil && s.store.Has(key) {
		s.loop.Post(func() { s.retryLater(key, err) })
	}
	s.loop.Post(func() {
		if record, stored := s.store.Record(key); !stored && s.slots[key] == nil {
			s.loop.core.Stored(key, wire.Gone, manifest.Hash{})
		} else if stored && !record.Sealed {
			s.loop.core.Stored(key, wire.Unproven, manifest.Hash{})
		}
	})
	return err
}

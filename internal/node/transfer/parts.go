package transfer

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// maxPartsPause bounds the pause before an origin that has failed is asked again about a file's parts.
const maxPartsPause = 5 * time.Second

// partSizes is askPartSizes for a check. If they cannot be had, the check goes on without them.
func (s *openFiles) partSizes(key source.Key) storage.PartSizes {
	return func(ctx context.Context) ([]int64, error) {
		sizes, _ := s.askPartSizes(ctx, key)
		return sizes, ctx.Err()
	}
}

// askPartSizes asks on behalf of a caller who wants the file. It waits for an origin that is failing, for as long as there is
// such a caller.
func (s *openFiles) askPartSizes(ctx context.Context, key source.Key) ([]int64, error) {
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, maxPartsPause) {
		location, token := s.asker(ctx, key)
		if !location.HasOrigin() {
			return nil, nil
		}
		sizes, err := s.origin.PartSizes(ctx, location, token)
		why := errcode.From(err)
		if why == nil || !why.Passing() {
			return sizes, err
		}
		s.log.Warn("waiting for an origin to give the sizes of a file's parts", "key", key, "kind", why.Kind)
		if err := loop.Sleep(ctx, pause); err != nil {
			return nil, err
		}
	}
}

// asker returns the best route of a file's callers, or nothing. It is for workers.
func (s *openFiles) asker(ctx context.Context, key source.Key) (_ source.Location, token string) {
	found := make(chan *Want, 1)
	s.loop.Post(func() {
		route := &Want{}
		if x := s.wants.best(key); x != nil {
			route.Location, route.Token = x.Location, x.Token
		}
		found <- route
	})
	select {
	case route := <-found:
		return route.Location, route.Token
	case <-ctx.Done():
		return source.Location{}, ""
	}
}

package node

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

// partSizes asks on behalf of a caller who wants the file. It waits for an origin that is failing, for as long as there is
// such a caller: to doubt the file instead would blame peers that have sent the right bytes.
func (s *openFiles) partSizes(key source.Key) storage.PartSizes {
	return func(ctx context.Context) ([]int64, error) {
		for pause := 100 * time.Millisecond; ; pause = min(2*pause, maxPartsPause) {
			location, token := s.asker(ctx, key)
			if !location.HasOrigin() {
				return nil, errcode.New(errcode.Unavailable, "the file's checksum is of parts, and no pull can ask its origin for their sizes")
			}
			sizes, err := s.origin.PartSizes(ctx, location, token)
			why := errcode.From(err)
			if why == nil {
				return sizes, nil
			} else if !why.Passing() {
				return nil, ctx.Err() // An audit will meet that error, and tell the caller whose it is.
			}
			s.log.Warn("waiting for an origin to give the sizes of a file's parts", "key", key, "kind", why.Kind)
			if err := loop.Sleep(ctx, pause); err != nil {
				return nil, err
			}
		}
	}
}

// asker returns the best route of a file's callers, or nothing. It is for workers.
func (s *openFiles) asker(ctx context.Context, key source.Key) (_ source.Location, token string) {
	found := make(chan *want, 1)
	s.loop.Post(func() {
		route := &want{}
		if x := s.wants.best(key); x != nil {
			route.location, route.token = x.location, x.token
		}
		found <- route
	})
	select {
	case route := <-found:
		return route.location, route.token
	case <-ctx.Done():
		return source.Location{}, ""
	}
}

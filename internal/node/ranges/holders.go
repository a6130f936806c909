package ranges

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// searchPatience outlasts the replacement of a coordinator.
	searchPatience = 5 * time.Second
	// searchPause spaces a reader's searches while no holder will do.
	searchPause = 500 * time.Millisecond
)

// find asks the coordinator for the holders of a file. All who read the file share the call. If the coordinator does not answer, the
// result is unsure.
func (s *Service) find(ctx context.Context, q wire.FindHolders) (wire.Holders, error) {
	select {
	case shared := <-s.searches.DoChan(fmt.Sprint(q.Key), func() (any, error) { return s.search(q), nil }):
		return shared.Val.(wire.Holders), nil
	case <-ctx.Done():
		return wire.Holders{}, ctx.Err()
	}
}

func (s *Service) search(q wire.FindHolders) wire.Holders {
	ctx, cancel := call.WithPatience(s.ctx, searchPatience)
	defer cancel()
	found, err := s.world.findHolders(ctx, &q)
	if err != nil {
		return wire.Holders{Key: q.Key, Unsure: true}
	}
	found.Addrs = slices.DeleteFunc(slices.Clone(found.Addrs), func(a wire.Addr) bool { return a == s.cfg.Self })
	return found
}
